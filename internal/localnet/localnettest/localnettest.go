// Package localnettest helps tests that run nodes as processes.
package localnettest

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/lab/evidence"
	"kestrelsound.coop/islandline/internal/localnet"
)

// statusWait is how long a node has to answer, since it may be paused or stuck.
const statusWait = 5 * time.Second

// CloseAtEnd closes a network when the test ends, after [Explain].
func CloseAtEnd(t testing.TB, network *localnet.Network) {
	t.Cleanup(func() {
		Explain(t, network)
		network.Close()
	})
}

// Explain prints the nodes' status and logs, if the test has failed.
func Explain(t testing.TB, network *localnet.Network) {
	if !t.Failed() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), statusWait)
	defer cancel()
	nodes := network.Nodes()
	answers := make([]string, len(nodes))
	var asking sync.WaitGroup
	for i, node := range nodes {
		asking.Go(func() { answers[i] = statusOf(ctx, node) })
	}
	asking.Wait()
	for i, node := range nodes {
		evidence.Print(t, "the status of "+node.String(), answers[i])
	}
	evidence.Logs(t, network.Dir)
}

func statusOf(ctx context.Context, node *localnet.Node) string {
	if !node.Running() {
		return "it is not running"
	}
	status, err := node.Client().As(node.Region.Operator).Once().Status(ctx)
	if err != nil {
		return err.Error()
	}
	return fmt.Sprintf("%+v", status)
}
