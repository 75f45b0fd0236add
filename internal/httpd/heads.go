package httpd

import (
	"bytes"
	"errors"
	"net/http"
	"os"

	"github.com/valyala/fasthttp"
	"golang.org/x/net/http/httpguts"
)

// fasthttp parses a field of three bytes into sixty, and its pools pass that room on to
// later requests. So a stranger could have every connection hold twenty times the longest
// head. Whatever may have swollen so is thrown away before it can reach a pool.

// maxFields is several times what a browser sends.
const maxFields = 100

func forget(head *fasthttp.RequestHeader) { *head = fasthttp.RequestHeader{} }

func hasManyFields(head *fasthttp.RequestHeader) bool {
	return bytes.Count(head.RawHeaders(), []byte("\n")) > maxFields
}

// hasOddCoding finds the coding "identity", which fasthttp leaves out of the fields.
func hasOddCoding(head *fasthttp.RequestHeader) bool {
	const name = "Transfer-Encoding:"
	for line := range bytes.Lines(head.RawHeaders()) {
		if len(line) >= len(name) && bytes.EqualFold(line[:len(name)], []byte(name)) {
			return head.ContentLength() != chunked
		}
	}
	return false
}

// isFaulty is all that is refused beyond what fasthttp refuses. The loop and the Handler's side both go by it.
func isFaulty(head *fasthttp.RequestHeader) bool {
	return hasManyFields(head) || hasOddCoding(head) || !httpguts.ValidHostHeader(string(head.Host()))
}

// spoilIfFaulty turns a faulty head into one that is refused at once.
func spoilIfFaulty(head *fasthttp.RequestHeader) (unchanged fasthttp.RequestConfig) {
	if isFaulty(head) {
		forget(head)
		head.SetRequestURI("no target")
		head.SetConnectionClose()
	}
	return unchanged
}

// refuseUnreadable answers a request that fasthttp gave up on.
func refuseUnreadable(fast *fasthttp.RequestCtx, err error) {
	forget(&fast.Request.Header)
	status := http.StatusBadRequest
	if _, long := errors.AsType[*fasthttp.ErrSmallBuffer](err); long {
		status = http.StatusRequestHeaderFieldsTooLarge
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		status = http.StatusRequestTimeout
	}
	fast.Error(http.StatusText(status), status)
}
