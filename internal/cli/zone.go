package cli

import (
	"os"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"kestrelsound.coop/islandline/internal/office"
	"kestrelsound.coop/islandline/internal/office/failure"
)

// checkZone refuses a command that goes by this machine's days, if Go could not read TZ. It would then take UTC, and say nothing.
func checkZone(command *kong.Context) error {
	named := strings.TrimPrefix(os.Getenv("TZ"), ":")
	if time.Local.String() != "UTC" || slices.Contains([]string{"", "UTC", "UTC0"}, named) || !goesByLocalDays(command) {
		return nil
	}
	return failure.Usagef("TZ is %q, which names no time zone that this machine has, so it is not known when a day begins", named).
		Hinting("set TZ to a name such as Africa/Nairobi, or UTC")
}

// goesByLocalDays picks out a command that was given a date, or that divides a period into days, and names no zone.
func goesByLocalDays(command *kong.Context) (does bool) {
	values := slices.Clone(command.Selected().Positional)
	for _, flag := range command.Flags() {
		values = append(values, flag.Value)
	}
	for _, value := range values {
		if value.Name == "zone" {
			return value.Target.IsZero()
		}
		moment, is := value.Target.Interface().(office.Moment)
		does = does || is && (moment.IsDay || value.Name == "from")
	}
	return does
}
