package rig

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"kestrelsound.coop/islandline/charter"
	"kestrelsound.coop/islandline/check/record"
)

// A Desk is one member's computer, with the charter and a single key.
type Desk struct {
	Key    charter.Key
	Secret *charter.Secret

	network *Network
	dir     string
	env     []string
	build   Build
}

// NewDesk sets up a computer, and makes a key on it.
func (n *Network) NewDesk() *Desk {
	d := n.EmptyDesk()
	Copy(n.Path("office/charter"), d.dir)
	n.Do("key", "new", "--no-passphrase", "clerk", "--dir", d.dir)
	var file struct{ Secret *charter.Secret }
	readJSON(filepath.Join(d.dir, "keys/clerk.key"), &file)
	d.Key, d.Secret = file.Secret.Key(), file.Secret
	return d
}

// EmptyDesk sets up a computer with no charter and no key.
func (n *Network) EmptyDesk() *Desk {
	d := &Desk{network: n, dir: n.NewFile("desk")}
	Must(os.Mkdir(d.dir, 0o700))
	return d
}

// Running returns the same computer, with another build of the program.
func (d Desk) Running(build Build) *Desk {
	d.build = build
	return &d
}

// Office returns the computer that has the officers' and the trustees' keys.
func (n *Network) Office() *Desk { return &Desk{network: n, dir: n.Path("office")} }

// InZone returns the same computer, set to a time zone that is so many seconds east of UTC.
func (d Desk) InZone(offset int) *Desk {
	// By RFC 8536: no transitions, one type of local time, and a name of four bytes.
	zone := append([]byte("TZif"), make([]byte, 32)...)
	for _, number := range []int{1, 4, offset} {
		zone = binary.BigEndian.AppendUint32(zone, uint32(number))
	}
	file := d.network.NewFile("zone")
	Must(os.WriteFile(file, append(zone, "\x00\x00ISL\x00"...), 0o600))
	d.env = []string{"TZ=" + file}
	return &d
}

// Path returns the path of a file on the computer.
func (d *Desk) Path(name string) string { return filepath.Join(d.dir, name) }

// SpareAddress returns, for each number, one at which nothing of this network or another listens.
func (n *Network) SpareAddress(number int) string {
	return fmt.Sprintf("127.3.0.%d:%d", 1+number, n.firstPort)
}

// Saved returns the files of the orders that await an answer.
func (d *Desk) Saved() []string {
	files, err := filepath.Glob(filepath.Join(d.dir, "orders/*.order"))
	Must(err)
	return files
}

// A Job is a command that has been started at a desk.
type Job struct {
	network        *Network
	cmd            *exec.Cmd
	cancel         func()
	began          record.Time
	args           []string
	stdout, stderr strings.Builder
}

// Start starts a command.
func (d *Desk) Start(args ...string) *Job { return d.start(nil, args) }

// StartUnheard starts a command whose standard output is a full disk.
func (d *Desk) StartUnheard(args ...string) *Job {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	Must(err)
	defer full.Close()
	return d.start(full, args)
}

func (d *Desk) start(stdout *os.File, args []string) *Job {
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	job := &Job{network: d.network, cancel: cancel, began: d.network.Record.Now(), args: args}
	job.cmd = d.network.commandOf(ctx, d.build, args...)
	job.cmd.Env = append(job.cmd.Env, "ISLANDLINE_DIR="+d.dir)
	job.cmd.Env = append(job.cmd.Env, d.env...)
	job.cmd.Stdout = &job.stdout
	job.cmd.Stderr = &job.stderr
	if stdout != nil {
		job.cmd.Stdout = stdout
	}
	Must(job.cmd.Start())
	return job
}

// Signal sends the command a signal, unless it has ended.
func (j *Job) Signal(signal syscall.Signal) { _ = j.cmd.Process.Signal(signal) }

// Wait returns how the command ended.
func (j *Job) Wait() record.Command {
	defer j.cancel()
	_ = j.cmd.Wait() // The exit status says it all.
	j.network.log(j.began, j.args, Result{j.cmd.ProcessState.ExitCode(), j.stdout.String() + j.stderr.String()})
	return record.Command{
		Span:   record.Span{Start: j.began, End: j.network.Record.Now()},
		Args:   j.args,
		Exit:   j.cmd.ProcessState.ExitCode(),
		Stdout: j.stdout.String(),
		Stderr: j.stderr.String(),
	}
}
