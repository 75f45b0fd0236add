package ussd

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"kestrelsound.coop/islandline/internal/sys/durable"
)

// TokenFile holds the secret path of the callback's URL. Operators sign nothing, so whoever knows it can claim any number.
func (g *Gateway) TokenFile() string { return filepath.Join(g.Dir, "token") }

// Handler serves callbacks at /TOKEN, and makes the token if there is none. Each is answered within patience.
func (g *Gateway) Handler(patience time.Duration) (http.Handler, error) {
	if err := durable.MakeDir(durable.Local, g.Dir, 0o700); err != nil {
		return nil, err
	}
	if err := durable.CreateFile(g.TokenFile(), []byte(rand.Text()+"\n"), 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	token, err := durable.ReadFile(g.TokenFile())
	if err != nil {
		return nil, err
	}
	path := "/" + strings.TrimSpace(string(token))
	if len(path) <= 16 {
		return nil, fmt.Errorf("the token in %s is short enough to guess; delete it, and a new one is made", g.TokenFile())
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if subtle.ConstantTimeCompare([]byte(r.URL.Path), []byte(path)) != 1 {
			http.NotFound(w, r)
			return
		}
		r.Body = http.MaxBytesReader(w, r.Body, 4<<10)
		callback := Callback{Session: r.PostFormValue("sessionId"), Phone: r.PostFormValue("phoneNumber"), Text: r.PostFormValue("text")}
		if callback.Session == "" || callback.Phone == "" {
			http.Error(w, "a callback is a POST of a form with sessionId, phoneNumber and text", http.StatusBadRequest)
			return
		}
		// Some operators leave out the plus, and some fail to escape it.
		callback.Phone = "+" + strings.TrimLeft(callback.Phone, "+ ")
		// A payment whose caller has gone is still better settled than left in doubt.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), patience)
		defer cancel()
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		io.WriteString(w, string(g.Answer(ctx, callback)))
	}), nil
}
