package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
)

// forStrangers is the one purpose that needs no known key: a question and its answer.
const forStrangers Purpose = 255

// Strangers says how to answer those whom Identify may not know.
type Strangers struct {
	Answer func(from tls.ConnectionState, question []byte) ([]byte, error)
	// MaxBytes bounds a question.
	MaxBytes uint32
}

func (t *Transport) answerStranger(conn *Conn) error {
	strangers := t.config.Strangers
	if strangers.Answer == nil {
		return errors.New("this node answers no stranger")
	}
	question, err := conn.readFrame(strangers.MaxBytes)
	if err != nil {
		return err
	}
	answer, err := strangers.Answer(conn.tls.ConnectionState(), question)
	if err != nil {
		return err
	}
	return conn.WriteFrame(answer)
}

// AskAsStranger puts a question to the [Strangers] at an address. Neither end
// need know the other, so neither question nor answer is anyone's word.
func AskAsStranger(ctx context.Context, address string, client *tls.Config, question []byte, maxBytes uint32) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	conn := newConn(ctx, raw, func(under net.Conn) *tls.Conn { return tls.Client(under, tuned(client)) })
	defer conn.Close()
	if err := conn.tls.HandshakeContext(ctx); err != nil {
		return nil, err
	}
	if err := errors.Join(conn.WriteFrame([]byte{version, byte(forStrangers)}), conn.WriteFrame(question)); err != nil {
		return nil, err
	}
	return conn.readFrame(maxBytes)
}
