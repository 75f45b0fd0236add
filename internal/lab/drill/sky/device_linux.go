package sky

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	isolatedVariable = "ISLANDLINE_OWN_NETWORK"
	// devicePackets may wait to be read. The kernel's own 500 are five milliseconds of a busy region.
	devicePackets = 1 << 14
)

var errNotIsolated = errors.New("it would change this machine's own network")

// IsIsolated reports whether this process was started by [Isolated].
func IsIsolated() bool { return os.Getenv(isolatedVariable) != "" }

// Isolated returns a command that runs this program again, in a network namespace of its own.
// For anyone but root that takes a user namespace, which most systems allow.
func Isolated(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.Env = append(os.Environ(), isolatedVariable+"=1")
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNET}
	if os.Getuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= unix.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}
	}
	return cmd
}

// NarrowLoopback brings up the loopback interface of a process from [Isolated], with packets of so many bytes at most.
func NarrowLoopback(mtu uint16) error {
	if !IsIsolated() {
		return errNotIsolated
	}
	control, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(control)
	return errors.Join(
		configure(control, "lo", unix.SIOCSIFMTU, func(r *unix.Ifreq) { r.SetUint32(uint32(mtu)) }),
		configure(control, "lo", unix.SIOCSIFFLAGS, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) }),
	)
}

// openDevice brings up the loopback interface too, since a new namespace has it down.
// All of the network near becomes this machine's own.
func openDevice() (*os.File, error) {
	if !IsIsolated() {
		return nil, errNotIsolated
	}
	return makeDevice(true)
}

// makeDevice sends all of the network local through a new device, which lasts until it is closed.
func makeDevice(isolated bool) (*os.File, error) {
	tun, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	control, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, errors.Join(err, unix.Close(tun))
	}
	defer unix.Close(control)
	flags := func(flags uint16) func(*unix.Ifreq) { return func(r *unix.Ifreq) { r.SetUint16(flags) } }
	address := func(ip []byte) func(*unix.Ifreq) { return func(r *unix.Ifreq) { r.SetInet4Addr(ip) } }
	err = errors.Join(
		configure(tun, "sky", unix.TUNSETIFF, flags(unix.IFF_TUN|unix.IFF_NO_PI)),
		configure(control, "sky", unix.SIOCSIFADDR, address(local.Addr().AsSlice())),
		configure(control, "sky", unix.SIOCSIFNETMASK, address(net.CIDRMask(local.Bits(), 32))),
		configure(control, "sky", unix.SIOCSIFFLAGS, flags(unix.IFF_UP)),
		configure(control, "sky", unix.SIOCSIFTXQLEN, func(r *unix.Ifreq) { r.SetUint32(devicePackets) }),
	)
	if isolated {
		err = errors.Join(err,
			configure(control, "lo", unix.SIOCSIFFLAGS, flags(unix.IFF_UP)),
			configure(control, "sky:town", unix.SIOCSIFADDR, address(townsman.AsSlice())),
			configure(control, "sky:town", unix.SIOCSIFDSTADDR, address(town.AsSlice())),
			configure(control, "lo:near", unix.SIOCSIFADDR, address(near.Addr().AsSlice())),
			configure(control, "lo:near", unix.SIOCSIFNETMASK, address(net.CIDRMask(near.Bits(), 32))),
		)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(tun))
	}
	return os.NewFile(uintptr(tun), "sky"), nil
}

// inject goes round the file's own Write, which lets one caller in at a time, though each runs the receiver's TCP.
func inject(device *os.File, packet []byte) {
	raw, _ := device.SyscallConn() // It fails only on a nil file.
	raw.Control(func(fd uintptr) { unix.Write(int(fd), packet) })
}

func configure(fd int, name string, operation uint, fill func(*unix.Ifreq)) error {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	fill(request)
	return unix.IoctlIfreq(fd, operation, request)
}
