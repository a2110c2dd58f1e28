package node

import (
	"os"
	"runtime/debug"
)

// garbagePercent halves the collector's CPU time, for a heap of three times the live objects.
const garbagePercent = 200

// configureCollector leaves a value that the operator has set in GOGC.
func configureCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
}
