package server

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
)

func TestAKeptConnectionDoesNotReadAClosedNode(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	stop := serveMonitor(listener, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "ready 1") }), slog.Default())
	prometheus := &http.Client{Transport: new(http.Transport)}
	defer prometheus.CloseIdleConnections()
	scrape := func() string {
		answer, err := prometheus.Get("http://" + listener.Addr().String() + "/metrics")
		if err != nil {
			return ""
		}
		defer answer.Body.Close()
		text, _ := io.ReadAll(answer.Body)
		return string(text)
	}
	if got := scrape(); got != "ready 1" {
		t.Fatalf("the running node says %q", got)
	}
	if stop(); scrape() == "ready 1" {
		t.Error("the closed node still answers")
	}
}
