package api

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"

	"github.com/valyala/fasthttp"
	"github.com/valyala/fasthttp/fasthttpadaptor"
)

// divide serves HTTP/1.1 with fasthttp, and returns a listener of the other
// connections. It is a trial of speed: it has no lobby, CORS or shutdown.
func (s *Server) divide(listener net.Listener) net.Listener {
	rest := fasthttpadaptor.NewFastHTTPHandler(s.mux)
	fast := &fasthttp.Server{
		ReadTimeout: stall, WriteTimeout: stall, IdleTimeout: stall, NoDefaultServerHeader: true, StreamRequestBody: true,
		Handler: func(call *fasthttp.RequestCtx) {
			if call.IsPost() && string(call.Path()) == "/v1/payments" {
				s.payFast(call)
			} else {
				rest(call)
			}
		},
	}
	others := divided{listener, make(chan net.Conn)}
	go func() {
		defer close(others.conns)
		for {
			raw, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				conn := tls.Server(raw, s.http.TLSConfig)
				if conn.Handshake() == nil && conn.ConnectionState().NegotiatedProtocol == "h2" {
					others.conns <- conn
				} else {
					fast.ServeConn(conn)
				}
			}()
		}
	}()
	return others
}

func (s *Server) payFast(call *fasthttp.RequestCtx) {
	receipt, err := s.decide(context.Background(), call.PostBody(), s.parsePayment)
	if err != nil {
		p := s.problemOf(err)
		call.SetStatusCode(p.Status)
		call.SetContentType(problemType)
		json.NewEncoder(call).Encode(p)
		return
	}
	call.SetContentType(jsonType)
	json.NewEncoder(call).Encode(receipt)
}

type divided struct {
	net.Listener
	conns chan net.Conn
}

func (d divided) Accept() (net.Conn, error) {
	if conn, open := <-d.conns; open {
		return conn, nil
	}
	return nil, http.ErrServerClosed
}
