package httpd

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"
)

const (
	// maxHandshakeBytes is several times what a browser sends in a handshake.
	maxHandshakeBytes = 16 << 10
	// maxWithheld is one record of TLS, with some room for the small ones that carry no data.
	maxWithheld = 18 << 10
)

var errWithheld = errors.New("too much has come that is not data")

// standardTLS makes sessions of crypto/tls.
type standardTLS struct {
	config     *tls.Config
	coroutines coroutines
}

func newStandardTLS(certificate func() (*tls.Certificate, error)) *standardTLS {
	return &standardTLS{config: &tls.Config{
		MinVersion: tls.VersionTLS13,
		NextProtos: []string{"http/1.1", "h2"}, // The server's order decides.
		// A ticket saves no key exchange, and works only at the node that gave it.
		SessionTicketsDisabled: true,
		// Otherwise a new connection's first pages are cut into a write for each packet.
		DynamicRecordSizingDisabled: true,
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			hello.Conn.(*underside).stage = awaitingFinished // It is asked only after the last hello.
			return certificate()
		},
	}}
}

// A standardSession feeds crypto/tls one record at a time. Its handshake cannot be taken up
// again after a read that would wait, so until that is over it runs on a coroutine.
type standardSession struct {
	tls       *tls.Conn
	coroutine *coroutine
	// record and wire are those of the call in progress.
	record []byte
	wire   io.Writer
	failed error

	stage stage
	// TLS never shrinks its buffers. widest is the most that it has asked for in one read.
	// withheld is what it has been given since it last gave out data, and may be gathering into a message.
	widest, withheld, mostWithheld int32
}

func (t *standardTLS) newSession() session {
	s := new(standardSession)
	s.tls = tls.Server((*underside)(s), t.config)
	s.coroutine = t.coroutines.begin(s)
	return s
}

func (s *standardSession) Open(raw []byte, wire io.Writer) (data, rest []byte, err error) {
	record, rest, err := cutRecord(raw)
	if err != nil {
		return nil, rest, err
	}
	s.withheld += int32(len(record))
	// Unchecked, TLS would gather a quarter of a megabyte for a message of the handshake, even once that is over.
	if s.withheld > maxWithheld || s.stage == exchangingKeys && s.withheld > maxHandshakeBytes {
		return nil, nil, errWithheld
	}
	n := 0
	s.record, s.wire = record, wire
	if s.coroutine != nil {
		s.resume()
	} else if n, err = s.tls.Read(record); err != errNoRecord { // It has copied the record by the time that it writes there.
		s.failed = err
	}
	s.record, s.wire = nil, nil
	if n > 0 {
		s.withheld = 0
	}
	s.mostWithheld = max(s.mostWithheld, s.withheld)
	return record[:n], rest, s.failed
}

func (s *standardSession) resume() {
	if s.coroutine.resume() {
		s.coroutine, s.withheld = nil, 0
	}
}

// run is the coroutine's work.
func (s *standardSession) run() {
	if s.failed = s.tls.Handshake(); s.failed != nil {
		return
	}
	if s.stage = speaksHTTP1; s.tls.ConnectionState().NegotiatedProtocol == "h2" {
		s.stage = speaksHTTP2
	}
}

func (s *standardSession) Seal(data []byte, wire io.Writer) {
	s.wire = wire
	_, _ = s.tls.Write(data) // It fails only after an alert, which has told the client.
	s.wire = nil
}

func (s *standardSession) Close(wire io.Writer) {
	s.wire = wire
	if s.coroutine != nil {
		s.failed = net.ErrClosed
		s.resume()
	} else if wire != nil {
		_ = s.tls.CloseWrite() // as in Seal
	}
	s.wire = nil
}

func (s *standardSession) Stage() stage { return s.stage }

func (s *standardSession) Held() (bytes int64) {
	if s.coroutine != nil {
		bytes = visitBytes + int64(max(s.withheld-ordinaryHelloBytes, 0))*helloSwelling
	}
	if buffers := 2 * int64(s.widest+s.mostWithheld); buffers > ordinaryTLSBytes { // They grow by doubling.
		bytes += buffers
	}
	return bytes
}

// An underside is a session as crypto/tls sees it, in place of a socket.
type underside standardSession

// errNoRecord is temporary, so TLS carries on after it.
var errNoRecord error = noRecord{}

type noRecord struct{}

func (noRecord) Error() string   { return "no more has come yet" }
func (noRecord) Timeout() bool   { return true }
func (noRecord) Temporary() bool { return true }

func (u *underside) Read(into []byte) (int, error) {
	u.widest = max(u.widest, int32(len(into)))
	for len(u.record) == 0 {
		switch {
		case u.failed != nil:
			return 0, u.failed
		case u.coroutine == nil:
			return 0, errNoRecord
		}
		u.coroutine.suspend()
	}
	n := copy(into, u.record)
	u.record = u.record[n:]
	return n, nil
}

func (u *underside) Write(records []byte) (int, error) {
	if u.wire == nil {
		return 0, net.ErrClosed
	}
	return u.wire.Write(records)
}

func (*underside) Close() error                     { return nil }
func (*underside) LocalAddr() net.Addr              { return nil }
func (*underside) RemoteAddr() net.Addr             { return nil }
func (*underside) SetDeadline(time.Time) error      { return nil }
func (*underside) SetReadDeadline(time.Time) error  { return nil }
func (*underside) SetWriteDeadline(time.Time) error { return nil }
