package drill

import (
	"bytes"
	"context"
	"os"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/drill/sky"
	"kestrelsound.coop/islandline/internal/localnet"
)

// The third region reaches the second only by its boat, and then by the first's windows.
func TestThreeRegionsSettleByLossyWindowsAndOneBoat(t *testing.T) {
	if !sky.IsIsolated() {
		rerunIsolated(t)
		return
	}
	small := Scenario{Name: "windows", play: func(ctx context.Context, d *Drill) error {
		dish := sky.Dish{BitsPerSecond: 256_000, Loss: 0.03}
		return d.playWindows(ctx, timetable{
			dishes: []sky.Dish{dish, dish, dish}, passes: [][]int{{1, 2}}, lengths: []time.Duration{12 * time.Second},
		})
	}}
	report, err := Run(t.Context(), small, forTest(t, Options{Scale: 0.01, Rate: 10}))
	if err != nil {
		t.Fatal(err)
	}
	if mustHold(t, report); report.Imported == 0 {
		t.Error("nothing crossed")
	}
}

func rerunIsolated(t *testing.T) {
	if device, err := os.OpenFile("/dev/net/tun", os.O_RDWR, 0); err != nil {
		t.Skip("this machine has no TUN device to give:", err)
	} else {
		device.Close()
	}
	again := sky.Isolated(t.Context(), "-test.run=^"+t.Name()+"$", "-test.v", "-test.timeout=0")
	again.Env = append(again.Env, localnet.ProgramVariable+"="+program)
	var output bytes.Buffer
	again.Stdout = &output
	again.Stderr = &output
	if err := again.Start(); err != nil {
		t.Skip("this machine allows no network namespace:", err)
	}
	t.Parallel() // It mostly waits for windows, so the other tests run meanwhile.
	if err := again.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, &output)
	}
	t.Log(output.String())
}
