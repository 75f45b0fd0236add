package webhook

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"
)

func TestRetryAfterIsSecondsOrADateAndAtMostAnHour(t *testing.T) {
	for asked, want := range map[string]time.Duration{
		"": 0, "soon": 0, "-5": 0, "20": 20 * time.Second, "99999999999999999999": time.Hour,
		"Sat, 09 Jan 2027 12:02:00 GMT": 2 * time.Minute,
		"Sat, 09 Jan 2027 11:00:00 GMT": 0,
		"Sun, 10 Jan 2027 12:00:00 GMT": time.Hour,
	} {
		if got := retryAfter(http.Header{"Retry-After": {asked}, "Date": {"Sat, 09 Jan 2027 12:00:00 GMT"}}); got != want {
			t.Errorf("%q gives %v, want %v", asked, got, want)
		}
	}
}

func TestAnAttemptThatIsGivenUpLeavesItsConnection(t *testing.T) {
	first, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	from := make(chan string, 2)
	shop := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		from <- r.RemoteAddr
		if first.Err() == nil {
			giveUp()
			<-r.Context().Done()
		}
	}))
	endpoint := endpointOf(t, shop)

	if _, err := endpoint.post(first, "1", Event{}); err == nil {
		t.Fatal("the first attempt was answered")
	}
	if _, err := endpoint.post(t.Context(), "1", Event{}); err != nil {
		t.Fatal(err)
	}
	if silent := <-from; <-from == silent {
		t.Error("the second attempt used the connection that had gone silent")
	}
}

func TestAShopThatTakesOnlyHTTP2IsServed(t *testing.T) {
	shop := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 2 {
			w.WriteHeader(http.StatusHTTPVersionNotSupported)
		}
	}))
	endpoint := endpointOf(t, shop)
	for range 2 {
		if _, err := endpoint.post(t.Context(), "1", Event{}); err != nil {
			t.Error(err)
		}
		endpoint.leaveConnection()
	}
}

// endpointOf starts a shop that offers both versions of HTTP.
func endpointOf(t *testing.T, shop *httptest.Server) *Endpoint {
	shop.EnableHTTP2, shop.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	shop.StartTLS()
	t.Cleanup(shop.Close)
	endpoint, err := NewEndpoint(shop.URL, filepath.Join(t.TempDir(), "secret"))
	if err != nil {
		t.Fatal(err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(shop.Certificate())
	endpoint.poster.Transport.(*http.Transport).TLSClientConfig = &tls.Config{RootCAs: roots}
	return endpoint
}
