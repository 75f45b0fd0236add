package localnet

import "syscall"

// Windows has no such signals, and refuses to send these.
const stopSignal, continueSignal = syscall.Signal(-1), syscall.Signal(-1)
