package cli

var SameDevice = sameDevice
