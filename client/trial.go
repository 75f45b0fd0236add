package client

import (
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"
)

var Opt = os.Getenv("OPT")
var Num, _ = strconv.Atoi(os.Getenv("NUM"))
var stats [5]atomic.Int64

func init() {
	if p := os.Getenv("STATS"); p != "" {
		f, _ := os.Create(p)
		go func() {
			for range time.Tick(time.Second) {
				fmt.Fprintln(f, stats[0].Swap(0), stats[1].Swap(0), stats[2].Swap(0), stats[3].Swap(0), stats[4].Swap(0))
			}
		}()
	}
}
