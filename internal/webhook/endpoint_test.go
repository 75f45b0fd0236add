package webhook

import (
	"net/http"
	"testing"
	"time"
)

func TestRetryAfterIsSecondsOrADateAndAtMostAnHour(t *testing.T) {
	for asked, want := range map[string]time.Duration{
		"": 0, "soon": 0, "-5": 0, "20": 20 * time.Second, "99999999999999999999": time.Hour,
		"Sat, 09 Jan 2027 12:02:00 GMT": 2 * time.Minute,
		"Sat, 09 Jan 2027 11:00:00 GMT": 0,
		"Sun, 10 Jan 2027 12:00:00 GMT": time.Hour,
	} {
		if got := retryAfter(http.Header{"Retry-After": {asked}, "Date": {"Sat, 09 Jan 2027 12:00:00 GMT"}}); got != want {
			t.Errorf("%q gives %v, want %v", asked, got, want)
		}
	}
}
