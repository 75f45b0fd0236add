//go:build !linux

package consensus

import "time"

var processBegan = time.Now()

// Uptime is the monotonic clock, for want of one that counts the time spent suspended.
func Uptime() time.Duration { return time.Since(processBegan) }
