package httpd

import (
	"bytes"
	"errors"
	"net/http"
	"os"

	"github.com/valyala/fasthttp"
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

// limitFields turns a head with too many into one that is refused at once.
func limitFields(head *fasthttp.RequestHeader) (unchanged fasthttp.RequestConfig) {
	if hasManyFields(head) {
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
