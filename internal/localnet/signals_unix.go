//go:build unix

package localnet

import "syscall"

const stopSignal, continueSignal = syscall.SIGSTOP, syscall.SIGCONT
