package simulation

import (
	"runtime/debug"
	"testing"
)

func TestMain(m *testing.M) {
	// A run allocates much and keeps little.
	debug.SetGCPercent(800)
	m.Run()
}
