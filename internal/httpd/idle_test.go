package httpd

import (
	"context"
	"crypto/tls"
	"net/http"
	"runtime"
	"runtime/debug"
	"testing"
)

// BenchmarkCollectingAmongIdleConnections times a garbage collection, most of whose work in a node is such connections.
func BenchmarkCollectingAmongIdleConnections(b *testing.B) {
	const connections = 4000
	p := serve(b, 0, func(_ http.ResponseWriter, r *http.Request) {
		_, cancel := context.WithTimeout(r.Context(), Stall)
		cancel()
	})
	before := heldObjects()
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // so that they lie scattered among garbage
	for range connections {
		conn, err := tls.Dial("tcp", p.ours, browser)
		if err != nil {
			b.Fatal(err)
		}
		conn.Write([]byte(get("/")))
		conn.Read(make([]byte, 1))
		defer conn.NetConn().Close() // Only the socket is kept of the client's side.
	}
	objects := heldObjects() - before
	for b.Loop() {
		runtime.GC()
	}
	b.ReportMetric(float64(objects)/connections, "objects/connection")
}

func heldObjects() uint64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.HeapObjects
}
