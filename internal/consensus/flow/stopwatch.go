package flow

// A Stopwatch times tasks of one kind, which run one at a time.
type Stopwatch struct {
	began          int64
	running        bool
	spentMs, tasks int64 // since the last reading
}

// Start notes that a task begins.
func (s *Stopwatch) Start(now int64) {
	s.began = now
	s.running = true
}

// Stop notes that it has ended, and returns how long it took.
func (s *Stopwatch) Stop(now int64) (tookMs int64) {
	s.running = false
	s.spentMs += now - s.began
	s.tasks++
	return now - s.began
}

// readMicros returns the mean time of the tasks since the last reading, or the age of
// one that is still running if that is more.
func (s *Stopwatch) readMicros(now int64) int64 {
	micros := 1000 * s.spentMs / max(s.tasks, 1)
	if s.running {
		micros = max(micros, 1000*(now-s.began))
	}
	s.spentMs = 0
	s.tasks = 0
	return micros
}
