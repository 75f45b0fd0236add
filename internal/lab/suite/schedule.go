package main

import (
	"context"
	"sync"
)

// schedule starts the shards in order, each as soon as enough cores are free, and waits for all.
// A shard that wants more cores than there are gets them all.
func schedule(ctx context.Context, cores []int, shards []*shard, run func(*shard, []int)) {
	free := make(chan int, len(cores))
	release := func(cores []int) {
		for _, core := range cores {
			free <- core
		}
	}
	release(cores)
	var running sync.WaitGroup
	defer running.Wait()
	for _, shard := range shards {
		if shard.target.background {
			running.Go(func() { run(shard, cores) })
			continue
		}
		own := make([]int, min(shard.target.cores, len(cores)))
		for i := range own {
			own[i] = <-free
		}
		if ctx.Err() != nil {
			return
		}
		running.Go(func() {
			defer release(own)
			run(shard, own)
		})
	}
}
