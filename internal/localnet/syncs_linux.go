package localnet

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A slow disk is played from outside the node, with seccomp: the kernel stops each of
// the node's syncs, tells this process, and goes on when it is answered. That needs no
// privilege and no hook in the product. See seccomp_unotify(2) for these two structures.

type syncNotice struct {
	id     uint64
	thread uint32
	_      [20]byte
	file   uint64 // the call's first argument
	_      [40]byte
}

// path names the file that is being synced, if the thread is still there to ask.
func (n *syncNotice) path() string {
	path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", n.thread, n.file))
	return path
}

type syncAnswer struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// interceptSyncs makes every sync by the children of this thread wait for the delay of its file.
// The caller must be locked to its thread, and must never unlock it.
func interceptSyncs(delay func(path string) time.Duration) error {
	const jumpIfEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the call
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 2},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("intercepting syncs: %w", err)
	}
	// Without SPEC_ALLOW some kernels would slow the whole node with mitigations.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("intercepting syncs: %w", errno)
	}
	go answerSyncs(listener, delay)
	return nil
}

// answerSyncs runs until no thread has the filter.
func answerSyncs(listener uintptr, delay func(path string) time.Duration) {
	answer := func(id uint64) {
		// It fails if a signal has ended the wait, and then the sync is asked for again.
		proceed := syncAnswer{id: id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&proceed)))
	}
	defer unix.Close(int(listener))
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); err != nil {
			continue // A signal came.
		}
		if events[0].Revents&unix.POLLIN == 0 {
			return
		}
		var notice syncNotice
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&notice)))
		if errno != 0 {
			continue // The sync was interrupted meanwhile.
		}
		if wait := delay(notice.path()); wait > 0 {
			time.AfterFunc(wait, func() { answer(notice.id) })
		} else {
			answer(notice.id)
		}
	}
}
