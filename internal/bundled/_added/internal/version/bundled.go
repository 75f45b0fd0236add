package version

// The bundled program runs just as the release does, so nodes of the two must not call each other different.
func init() { Build = func() string { return Release + "+82d4b407" } }
