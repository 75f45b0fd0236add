package office

import (
	"fmt"
	"sync"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
)

// Progress shows a long step on the standard error, if that is a terminal. Until advance has given a total,
// it shows only the time that has passed. Call finish before printing or asking anything more.
func (o *Office) Progress(doing string) (advance func(done, total uint64), finish func()) {
	began := time.Now()
	state := decor.Any(func(s decor.Statistics) string {
		spent := time.Since(began)
		if s.Total <= 0 || s.Current <= 0 {
			return spent.Round(time.Second).String()
		}
		part := float64(s.Current) / float64(s.Total)
		return fmt.Sprintf("%.0f%%, %v left", 100*part, time.Duration(float64(spent)*max(1/part-1, 0)).Round(time.Second))
	})
	bars := mpb.New(mpb.WithOutput(o.Stderr), mpb.WithWidth(48))
	bar := bars.AddBar(0, mpb.PrependDecorators(decor.Name(doing)), mpb.AppendDecorators(state))
	advance = func(done, total uint64) {
		bar.SetTotal(int64(total), false)
		bar.SetCurrent(int64(done))
	}
	return advance, sync.OnceFunc(func() { bar.Abort(true); bars.Wait() })
}

// Working is [Office.Progress] for a step whose length is unknown.
func (o *Office) Working(doing string) (finish func()) {
	_, finish = o.Progress(doing)
	return finish
}
