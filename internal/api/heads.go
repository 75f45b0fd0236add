package api

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"sync"
)

const (
	headsKept    = 1024
	maxHeadBytes = 1024
	hostLetters  = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_:[]"
)

// plainPayment reports whether a request is a payment that asks nothing more of
// HTTP than an answer of known length.
func plainPayment(r *http.Request) bool {
	if r.Method != http.MethodPost || r.RequestURI != "/v1/payments" || r.Proto != "HTTP/1.1" {
		return false
	}
	// The parser lets an odd host through, and a space in a name, and leaves the server to refuse them.
	if r.Host == "" || strings.Trim(r.Host, hostLetters) != "" {
		return false
	}
	for name := range r.Header {
		if name == "Origin" || name == "Expect" || strings.Contains(name, " ") {
			return false
		}
	}
	return !r.Close && r.ContentLength > 0 && r.ContentLength <= smallBody
}

// heads remembers the heads of plain payments, byte for byte. A till sends the
// same few again and again, so hardly any is parsed, and net/http's stays the only
// parser: no request can mean one thing to an express and another to the rest.
type heads struct {
	mu        sync.Mutex
	bodyBytes map[string]int
}

// cutPayment returns the body and the size of the plain payment that arrived
// begins with. The size is 0 unless there is a whole one.
func (h *heads) cutPayment(arrived []byte) (body []byte, size int) {
	const blankLine = "\r\n\r\n"
	end := bytes.Index(arrived, []byte(blankLine))
	if end < 0 || end > maxHeadBytes {
		return nil, 0
	}
	end += len(blankLine)
	if size = end + h.measure(arrived[:end]); size == end || size > len(arrived) {
		return nil, 0
	}
	return arrived[end:size], size
}

// measure returns the length of the body that follows a plain payment's head, or 0.
func (h *heads) measure(head []byte) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	if known := h.bodyBytes[string(head)]; known > 0 {
		return known
	}
	in := bufio.NewReaderSize(bytes.NewReader(head), len(head))
	r, err := http.ReadRequest(in)
	if err != nil || in.Buffered() > 0 || !plainPayment(r) {
		return 0
	}
	if h.bodyBytes == nil || len(h.bodyBytes) == headsKept {
		h.bodyBytes = map[string]int{}
	}
	h.bodyBytes[string(head)] = int(r.ContentLength)
	return int(r.ContentLength)
}
