package httpd

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrelsound.coop/islandline/internal/limit/schedule"
)

// These benchmarks say what the server alone spends, so their clients are in another process.
// Give them a count: -benchtime 4000x.

const (
	crowdVariable = "HTTPD_CROWD"
	// A node's share of a region's 4,000 phones a second.
	phonesASecond = 800
	pooledClients = 64
	orderBytes    = 300
)

func TestMain(m *testing.M) {
	var address, kind string
	var count int
	if n, _ := fmt.Sscan(os.Getenv(crowdVariable), &address, &kind, &count); n == 3 {
		beCrowd(address, kind, count)
		return
	}
	m.Run()
}

func BenchmarkConnectionOfTwoRequests(b *testing.B) { benchmarkCrowd(b, "phones") }
func BenchmarkPooledRequest(b *testing.B)           { benchmarkCrowd(b, "pooled") }
func BenchmarkBatchOfOrders(b *testing.B)           { benchmarkCrowd(b, "batches") }

func benchmarkCrowd(b *testing.B, kind string) {
	receipt := []byte(strings.Repeat("x", 120))
	handler := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		w.Write(receipt)
	})
	batcher := batcherFunc(func(_ *Request, call Call) func() { return func() { call.Answer(http.StatusOK, nil, receipt) } })
	b.Run("handler", func(b *testing.B) { meterCrowd(b, kind, Config{Handler: handler}) })
	b.Run("batcher", func(b *testing.B) { meterCrowd(b, kind, Config{Handler: handler, Batcher: batcher}) })
}

func meterCrowd(b *testing.B, kind string, config Config) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	signed, _ := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	certificate := &tls.Certificate{Certificate: [][]byte{signed}, PrivateKey: key}
	SignQuickly(certificate)
	config.Cores, config.Certificate = schedule.NewCores(), func() (*tls.Certificate, error) { return certificate, nil }
	s := New(config)
	defer s.Shutdown(b.Context())
	listener, err := Listen(b.Context(), "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	go s.Serve(listener)
	defer runtime.KeepAlive(make([]byte, 256<<20)) // A node's heap makes collections as rare.
	crowd := exec.Command(os.Args[0])
	crowd.Env = append(os.Environ(), fmt.Sprint(crowdVariable, "=", listener.Addr(), " ", kind, " ", b.N))
	b.ReportAllocs()
	b.ResetTimer()
	before := processorTime()
	if said, err := crowd.CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, said)
	}
	b.ReportMetric(float64(processorTime()-before)/1e3/float64(b.N), "cpu-µs/op")
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func beCrowd(address, kind string, count int) {
	var all sync.WaitGroup
	defer all.Wait()
	if orders, isProgram := map[string]int{"pooled": 1, "batches": 256}[kind]; isProgram {
		for range pooledClients {
			all.Go(func() { beClient(address, count/pooledClients, orders*orderBytes, 0) })
		}
		return
	}
	began := time.Now()
	for i := range count {
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / phonesASecond)))
		all.Go(func() { beClient(address, 2, orderBytes, 100*time.Millisecond) })
	}
}

func beClient(address string, requests, bytes int, pause time.Duration) {
	conn, err := tls.Dial("tcp", address, browser)
	if err != nil {
		panic(err)
	}
	defer conn.Close()
	c := phone{conn, bufio.NewReader(conn)}
	request := post(strings.Repeat("x", bytes), "Authorization: "+strings.Repeat("x", 200), "User-Agent: "+strings.Repeat("x", 110),
		"Accept: */*", "Origin: https://r1", "Sec-Fetch-Site: same-origin", "Sec-Fetch-Mode: cors", "Accept-Language: en")
	for range requests {
		if c.send(request); !strings.HasPrefix(c.hear(), "200") {
			panic("a request failed")
		}
		time.Sleep(pause)
	}
}
