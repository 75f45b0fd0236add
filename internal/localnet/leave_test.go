package localnet_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/localnet/localnettest"
)

func TestANodeThatIsToldToStopStillAnswersAMemberWhoHasScanned(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	network, err := localnet.Create(localnet.Plan{
		Dir: t.TempDir(), Regions: []localnet.RegionPlan{{}},
		Tune: func(_ string, _ int, config *home.Config) { config.Small = true },
	})
	check(t, err)
	localnettest.CloseAtEnd(t, network)
	network.Binary, err = localnet.Build(ctx, t.TempDir())
	check(t, err)
	check(t, network.Start(ctx))
	region := network.Regions[0]
	payee, err := region.Populate(ctx, []charter.Key{charter.NewSecret().Key()}, 1)
	check(t, err)

	// A node waits for five seconds. A machine that stalls for most of that has shown nothing, so the story is told again.
	for node := region.Nodes[0]; ; check(t, errors.Join(node.Start(), region.WaitReady(ctx))) {
		phone, began := node.Client(), time.Now()
		_, err := phone.Payee(ctx, payee)
		check(t, err)
		stopped := make(chan error, 1)
		go func() { stopped <- node.Stop() }()
		for isListening(node) && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		_, err = phone.Once().Charter(ctx)
		hasStalled := time.Since(began) > 4*time.Second
		check(t, <-stopped)
		if err == nil || !hasStalled {
			check(t, err)
			return
		}
	}
}

func isListening(node *localnet.Node) bool {
	conn, err := net.Dial("tcp", strings.TrimPrefix(node.URL(), "https://"))
	return err == nil && conn.Close() == nil
}
