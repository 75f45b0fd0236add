package cli_test

import (
	"archive/zip"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/net/dns/dnsmessage"
)

// dns FILE serves a hosts file, as it is at each question, and sets $DNS to the server's address.
func dns(ts *testscript.TestScript, _ bool, args []string) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	ts.Check(err)
	ts.Defer(func() { server.Close() })
	ts.Setenv("DNS", server.LocalAddr().String())
	path := ts.MkAbs(args[0])
	go func() {
		for packet := make([]byte, 1500); ; {
			n, asker, err := server.ReadFrom(packet)
			if err != nil {
				return
			}
			var message dnsmessage.Message
			if hosts, _ := os.ReadFile(path); message.Unpack(packet[:n]) == nil {
				answer, _ := answerFromHosts(message, string(hosts)).Pack()
				server.WriteTo(answer, asker)
			}
		}
	}()
}

func answerFromHosts(message dnsmessage.Message, hosts string) *dnsmessage.Message {
	asked := message.Questions[0]
	message.Response, message.Authoritative = true, true
	name := strings.TrimSuffix(asked.Name.String(), ".")
	_, parent, _ := strings.Cut(name, ".")
	for line := range strings.Lines(hosts) {
		if words := strings.Fields(line); asked.Type == dnsmessage.TypeA && (slices.Contains(words, name) || slices.Contains(words, "*."+parent)) {
			message.Answers = append(message.Answers, dnsmessage.Resource{
				Header: dnsmessage.ResourceHeader{Name: asked.Name, Class: asked.Class},
				Body:   &dnsmessage.AResource{A: netip.MustParseAddr(words[0]).As4()},
			})
		}
	}
	return &message
}

// unzip FILE DIR unpacks a zip file.
func unzip(ts *testscript.TestScript, _ bool, args []string) {
	archive, err := zip.OpenReader(ts.MkAbs(args[0]))
	ts.Check(err)
	defer archive.Close()
	ts.Check(os.CopyFS(ts.MkAbs(args[1]), archive))
}
