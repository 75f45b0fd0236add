package demo

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"kestrelsound.coop/islandline/internal/localnet"
	"kestrelsound.coop/islandline/internal/sys/durable"
)

// deskFile holds the first desk's URL while the demo runs.
const deskFile = "desk"

func (d *Demo) openDesks() error {
	for _, region := range d.Network.Regions {
		d.Desks = append(d.Desks, fmt.Sprint("http://localhost:", region.SparePort()))
	}
	for _, region := range d.Network.Regions {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", region.SparePort()))
		if err != nil {
			return err
		}
		server := &http.Server{Handler: d.desk(region), ReadHeaderTimeout: 10 * time.Second}
		go server.Serve(listener)
		d.servers = append(d.servers, server)
	}
	return durable.WriteFile(filepath.Join(d.Network.Dir, deskFile), []byte(d.Desks[0]), 0o644)
}

// A desk is a region's door on localhost, which browsers and curl trust without
// a certificate. It serves the controls under /demo/ and each node under
// /demo/nodeN/, and passes all else to a living node.
func (d *Demo) desk(region *localnet.Region) http.Handler {
	routes := d.controls()
	routes.Handle("/", d.proxy(region.Client().Nodes()...))
	for _, node := range d.Network.Charter.Region(region.ID).Nodes {
		prefix := fmt.Sprint("/demo/node", node.ID)
		routes.Handle(prefix+"/", http.StripPrefix(prefix, d.proxy(node.API)))
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Another site could point a name of its own at this machine.
		if host, _, _ := net.SplitHostPort(r.Host); host != "localhost" && host != "127.0.0.1" {
			http.Error(w, "the demo answers only to localhost", http.StatusMisdirectedRequest)
			return
		}
		routes.ServeHTTP(w, r)
	})
}

// proxy passes requests to the first of the nodes that accepts a connection.
func (d *Demo) proxy(nodes ...string) http.Handler {
	return &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "https", Host: "localhost"}) },
		Transport: &http.Transport{
			TLSClientConfig: &tls.Config{RootCAs: d.Network.RootCAs()},
			DialContext: func(ctx context.Context, _, _ string) (conn net.Conn, err error) {
				for _, address := range nodes {
					if conn, err = new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
						break
					}
				}
				return conn, err
			},
		},
		ModifyResponse: allowOtherDesks,
		ErrorLog:       slog.NewLogLogger(slog.DiscardHandler, slog.LevelDebug), // A killed node is no news here.
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			http.Error(w, err.Error(), http.StatusBadGateway)
		},
	}
}

// allowOtherDesks lets a wallet reach its purses.
func allowOtherDesks(response *http.Response) error {
	const name = "Content-Security-Policy"
	widen := func(text string) string {
		return strings.Replace(text, "connect-src ", "connect-src http://localhost:* ", 1)
	}
	if policy := response.Header.Get(name); policy != "" {
		response.Header.Set(name, widen(policy))
	}
	if response.Request.URL.Path != "/worker.js" || response.StatusCode != http.StatusOK {
		return nil
	}
	// The worker serves the pages under a policy that is in its own text.
	defer response.Body.Close()
	worker, err := io.ReadAll(response.Body)
	response.Body, response.ContentLength = io.NopCloser(strings.NewReader(widen(string(worker)))), -1
	response.Header.Del("Content-Length")
	return err
}
