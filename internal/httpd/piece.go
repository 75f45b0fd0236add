package httpd

import (
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// A piece is some of an answer of HTTP/1.1, on its way to being sealed.
type piece struct{ bytes []byte }

const lastChunk = "0\r\n\r\n"

var pieces = sync.Pool{New: func() any { return new(piece) }}

func newPiece() *piece { return pieces.Get().(*piece) }

func (p *piece) recycle() {
	p.bytes = p.bytes[:0]
	pieces.Put(p)
}

func (p *piece) add(text []byte) *piece {
	p.bytes = append(p.bytes, text...)
	return p
}

func (p *piece) addString(text string) *piece {
	p.bytes = append(p.bytes, text...)
	return p
}

func (p *piece) addNumber(number, base int) *piece {
	p.bytes = strconv.AppendInt(p.bytes, int64(number), base)
	return p
}

// addChunk leaves out an empty one, which would end the answer.
func (p *piece) addChunk(data []byte) *piece {
	if len(data) == 0 {
		return p
	}
	return p.addNumber(len(data), 16).addString("\r\n").add(data).addString("\r\n")
}

func (p *piece) addStatus(status int) *piece {
	return p.addString("HTTP/1.1 ").addNumber(status, 10).addString(" ").addString(http.StatusText(status)).addString(dateLine())
}

type date struct {
	second int64
	line   string
}

var lastDate atomic.Pointer[date]

func dateLine() string {
	now, last := time.Now(), lastDate.Load()
	if last == nil || last.second != now.Unix() {
		last = &date{now.Unix(), "\r\nDate: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		lastDate.Store(last)
	}
	return last.line
}
