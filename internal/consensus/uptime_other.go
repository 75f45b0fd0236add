//go:build !linux

package consensus

import "time"

var processBegan = time.Now()

func uptime() time.Duration { return time.Since(processBegan) }
