package cli

import (
	"bytes"
	"errors"
	"io/fs"
	"reflect"

	"github.com/alecthomas/kong"

	"kestrelsound.coop/islandline/internal/office/failure"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// mayBeEmpty names the arguments that are free text.
var mayBeEmpty = map[string]bool{"memo": true, "name": true, "reason": true}

// checkArguments refuses two things that kong lets by. An empty argument is most often
// a shell variable that was never set, and would choose the default: another key, or a
// refund in full. Of a flag that is given twice, the last would win in silence.
func checkArguments(command *kong.Context) error {
	seen := map[*kong.Value]bool{}
	for _, step := range command.Path {
		argument := step.Positional
		if step.Flag != nil {
			argument = step.Flag.Value
		}
		if argument == nil {
			continue
		}
		if seen[argument] && !argument.IsCumulative() && !argument.IsBool() {
			return failure.Usagef("%s is given more than once", argument.ShortSummary())
		}
		seen[argument] = true
		if isEmpty(command.Value(step)) && !mayBeEmpty[argument.Name] {
			return failure.Usagef("%s is empty", argument.ShortSummary())
		}
	}
	return nil
}

func isEmpty(value reflect.Value) bool {
	return (value.Kind() == reflect.String || value.Kind() == reflect.Slice) && value.Len() == 0
}

// saveNew writes a file that an argument names, and replaces nothing that is there.
func saveNew(path string, content []byte) error {
	err := durable.CreateFile(path, content, 0o600)
	if errors.Is(err, fs.ErrExist) {
		if held, err := durable.ReadFile(path); err == nil && bytes.Equal(held, content) {
			return nil // The command is being run again.
		}
		return failure.Usagef("%s exists, and was left as it is", path).Hinting("move it away, or give another name")
	}
	return err
}
