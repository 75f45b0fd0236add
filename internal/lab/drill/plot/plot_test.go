package plot

import (
	"bytes"
	"encoding/xml"
	"testing"
)

const header = "second,payments,p50_ms,p99_ms,max_ms\n"

func TestAnUnansweredSecondRunsAlongTheTopAndAnIdleOneIsLeftOut(t *testing.T) {
	series, err := Parse("before & after", header+"0,40,1,100,200\n1,0,0,0,0\n2,40,1,1e+09,1e+09\n")
	if err != nil {
		t.Fatal(err)
	}
	var svg bytes.Buffer
	if err := Draw(&svg, "p99 < 300 ms", []Series{series}); err != nil {
		t.Fatal(err)
	}
	var drawn struct {
		Lines []struct {
			Points string `xml:"points,attr"`
		} `xml:"polyline"`
	}
	if err := xml.Unmarshal(svg.Bytes(), &drawn); err != nil {
		t.Fatal(err)
	}
	if got, want := drawn.Lines[1].Points, "108.4,212.0 254.0,72.0 "; got != want {
		t.Errorf("p99 passes through %q, want %q", got, want)
	}
}

func TestOtherFilesAreRefused(t *testing.T) {
	for _, text := range []string{"", header, header + "0,many,1,2,3\n", `{"p99_ms": 3}`} {
		if _, err := Parse("run", text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
