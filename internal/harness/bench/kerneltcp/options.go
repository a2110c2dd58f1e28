// Package kerneltcp measures real nodes over the kernel's own TCP, with the delays, losses and uplinks of
// package kernel. The nodes have their default settings, and no emulation.
package kerneltcp

import "time"

// Options describes a measurement on two regions of three sites each.
type Options struct {
	// Workload is "opens", "acks" or "downloads".
	Workload        string
	NodeBinary      string
	NearRTT, FarRTT time.Duration
	// Loss is a fraction of the packets. An UplinkMbit of 0 is unlimited.
	Loss, UplinkMbit             float64
	DocumentBytes, DocumentCount int
	// Duration is how long the typist of "acks" types.
	Duration time.Duration
	// SetupCommand, unless empty, is a shell command that runs at each site before its node starts.
	SetupCommand string
}
