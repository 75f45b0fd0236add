package phone

import (
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A trial of the most that a DNS with health checks could gain. Each node is checked once a second,
// and an answer lasts for HEALTHY_DNS, which real resolvers would stretch.
type healthyDNS struct {
	start sync.Once
	heard [8]atomic.Int64
}

var dnsLife, _ = time.ParseDuration(os.Getenv("HEALTHY_DNS"))

func (s *Site) healthyFront(front int) int {
	if dnsLife == 0 {
		return front
	}
	s.dns.start.Do(func() {
		for node := range s.addresses {
			s.dns.heard[node].Store(time.Now().UnixNano())
			go func() {
				for range time.Tick(time.Second) {
					go func() {
						if c, err := s.dial(newSource(), s.front[node], node); err == nil {
							s.dns.heard[node].Store(time.Now().UnixNano())
							c.(*http1).close()
						}
					}()
				}
			}()
		}
	})
	for range 20 {
		if time.Since(time.Unix(0, s.dns.heard[front].Load())) < time.Second+dnsLife {
			break
		}
		front = rand.IntN(len(s.addresses))
	}
	return front
}
