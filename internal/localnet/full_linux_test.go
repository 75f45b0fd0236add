package localnet_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/client"
	"kestrelsound.coop/islandline/internal/home"
	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/localnet/localnettest"
	"kestrelsound.coop/islandline/internal/node/nodetest"
	"kestrelsound.coop/islandline/order"
)

// withOwnMounts runs the test again in namespaces of its own, where any user may
// mount and no mount outlives it. It returns the program to run there, and "" here.
func withOwnMounts(t *testing.T) (binary string) {
	const variable = "ISLANDLINE_TEST_BINARY"
	if binary = os.Getenv(variable); binary != "" {
		return binary
	}
	binary, err := localnet.Build(t.Context(), t.TempDir())
	check(t, err)
	var output bytes.Buffer
	again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), variable+"="+binary)
	again.Stdout = &output
	again.Stderr = &output
	again.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if err := again.Start(); err != nil {
		t.Skipf("this system allows no user namespace: %v", err)
	}
	if err := again.Wait(); err != nil {
		t.Fatalf("%v\n%s", err, &output)
	}
	if strings.Contains(output.String(), "--- SKIP") {
		t.Skip(&output)
	}
	t.Log(&output)
	return ""
}

// moveToSmallDisk puts a stopped node's data on a disk of 128 MiB, whose floor is 32.
// A file that can later be deleted takes 76.
func moveToSmallDisk(t *testing.T, node *localnet.Node) {
	dir := node.DataDir()
	check(t, errors.Join(os.Rename(dir, dir+".old"), os.Mkdir(dir, 0o700)))
	if err := syscall.Mount("disk", dir, "tmpfs", 0, "size=128m"); err != nil {
		t.Skipf("this system allows no mount: %v", err)
	}
	t.Cleanup(func() { syscall.Unmount(dir, syscall.MNT_DETACH) })
	check(t, os.CopyFS(dir, os.DirFS(dir+".old")))
	check(t, os.WriteFile(clutter(node), make([]byte, 76<<20), 0o600))
}

func clutter(node *localnet.Node) string { return filepath.Join(node.DataDir(), "clutter") }

func TestRealDisksThatFillCostTimeAndNothingElse(t *testing.T) {
	binary := withOwnMounts(t)
	if binary == "" {
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	dir := t.TempDir()
	network, err := localnet.Create(localnet.Plan{
		Dir: dir, Regions: localnet.Regions(1),
		Tune: func(_ string, _ int, config *home.Config) { config.Small = true },
	})
	check(t, err)
	defer network.Close()
	defer localnettest.Explain(t, network)
	network.Binary = binary
	region := network.Regions[0]
	for _, node := range region.Nodes {
		moveToSmallDisk(t, node)
	}
	check(t, network.Start(ctx))
	member := charter.NewSecret()
	keys := []charter.Key{member.Key()}
	var payroll order.PayMany
	for len(keys) < 1000 {
		keys = append(keys, charter.NewSecret().Key())
		payroll.Shares = append(payroll.Shares, order.Share{To: charter.AccountID(len(keys)), Amount: 1, Memo: strings.Repeat("m", 60)})
	}
	const opening = 1_000_000
	_, err = region.Populate(ctx, keys, opening)
	check(t, err)
	command := func(args ...string) (string, error) {
		output, err := exec.CommandContext(ctx, binary, append(args, "--dir", dir)...).CombinedOutput()
		return string(output), err
	}

	// One member pays until the region will take no more.
	raise := order.SetBudget{Account: 1, Times: order.MaxBudget} // Or it would have to wait before that.
	signed, err := order.Order{Network: network.Charter.Network, Region: region.ID, ID: order.NewID(), Body: raise}.Sign(region.Registrars...)
	check(t, err)
	_, err = region.Client().Submit(ctx, signed)
	check(t, err)
	payer := region.Client().As(member)
	var paid []order.ID
	waiting := order.NewID()
	for {
		_, err := payer.Once().Send(ctx, 1, waiting, payroll)
		if client.CodeOf(err) == client.CodeDiskFull {
			break
		}
		check(t, ctx.Err())
		if err == nil {
			paid = append(paid, waiting)
			waiting = order.NewID()
		}
		if died := slices.IndexFunc(region.Nodes, (*localnet.Node).Died); died >= 0 {
			t.Fatalf("after %d payrolls: %s", len(paid), region.Nodes[died].LogTail())
		}
	}
	t.Logf("the disks took %d payrolls", len(paid))

	// Compactions may have given room back. The clutter takes it, so that the region stays full.
	for _, node := range region.Nodes {
		check(t, node.Kill())
		leaveFree(t, node, 24<<20)
	}
	for _, node := range region.Nodes {
		check(t, node.Start())
	}
	check(t, region.WaitReady(ctx))
	nodetest.Eventually(t, "status to say so", func(context.Context) bool {
		said, err := command("status")
		return err != nil && strings.Contains(said, "is FULL") && strings.Contains(said, "ALARM disk_full")
	})
	if receipt, err := payer.Send(ctx, 1, paid[0], payroll); err != nil || !receipt.Replayed {
		t.Errorf("a retry got %+v, %v", receipt, err)
	}
	_, err = region.Client().As(region.Registrars[0]).Send(ctx, charter.Treasury, order.NewID(), order.Freeze{Account: 2, Frozen: true})
	check(t, err)
	if said, err := command("backup", "make", "--allow-own-disk", filepath.Join(t.TempDir(), "backup")); err != nil {
		t.Errorf("the backup: %s", said)
	}

	// Something else takes the last byte of one disk, while its node is down.
	stuffed := region.Nodes[0]
	check(t, stuffed.Kill())
	leaveFree(t, stuffed, 0)
	check(t, stuffed.Start())
	if err := stuffed.WaitReady(ctx); err == nil || !strings.Contains(err.Error(), "no space left on device") {
		t.Errorf("started on a disk with no room: %v", err)
	}
	salvaged := filepath.Join(t.TempDir(), "salvaged")
	if said, err := command("backup", "salvage", salvaged, "--home", stuffed.Home); err != nil {
		t.Errorf("salvaging a disk with no room: %s", said)
	}

	for _, node := range region.Nodes {
		check(t, os.Remove(clutter(node)))
	}
	// Now it has bytes to spare, and no more files.
	var disk syscall.Statfs_t
	check(t, syscall.Statfs(stuffed.DataDir(), &disk))
	limitFiles(t, stuffed, disk.Files-disk.Ffree)
	check(t, stuffed.Start())
	if err := stuffed.WaitReady(ctx); err == nil || !strings.Contains(err.Error(), "opening the store") {
		t.Errorf("started on a disk that refuses files: %v", err)
	}
	limitFiles(t, stuffed, 1000)
	check(t, stuffed.Start())
	_, err = payer.Send(ctx, 1, waiting, payroll)
	check(t, err)
	account, err := stuffed.Client().As(member).Account(ctx, 1)
	if want := charter.Amount(opening - (len(paid)+1)*len(payroll.Shares)); err != nil || account.Balance != want {
		t.Errorf("the payer holds %d, want %d: %v", account.Balance, want, err)
	}

	check(t, syscall.Unmount(stuffed.DataDir(), syscall.MNT_DETACH))
	nodetest.Eventually(t, "a node whose disk is unmounted to stop", func(context.Context) bool { return stuffed.Died() })
	if said := stuffed.LogTail(); !strings.Contains(said, "while the node ran") {
		t.Errorf("it said: %s", said)
	}
}

func limitFiles(t *testing.T, node *localnet.Node, files uint64) {
	check(t, syscall.Mount("", node.DataDir(), "", syscall.MS_REMOUNT, fmt.Sprint("nr_inodes=", files)))
}

// leaveFree lets the clutter grow until no more than so many bytes are free.
func leaveFree(t *testing.T, node *localnet.Node, free int64) {
	var disk syscall.Statfs_t
	check(t, syscall.Statfs(node.DataDir(), &disk))
	file, err := os.OpenFile(clutter(node), os.O_WRONLY|os.O_APPEND, 0)
	check(t, err)
	_, err = file.Write(make([]byte, max(0, int64(disk.Bavail)*int64(disk.Bsize)-free)))
	check(t, errors.Join(err, file.Close()))
}
