package result

import "time"

// PhaseNames lists the phases of a run in their order. A host waits for the others before "load" and "run".
var PhaseNames = []string{"start", "load", "open", "run", "verify"}

// HostPhase is what one host used from the start to the end of its part of a phase.
type HostPhase struct {
	Name      string    `json:"phase"`
	HostIndex int       `json:"index"`
	StartedAt time.Time `json:"started_at"`
	EndedAt   time.Time `json:"ended_at"`
	// DocumentCount is the number of documents whose clients run on the host.
	DocumentCount int `json:"documents"`
	HostUsage
	// BusiestNode used the most CPU time, which was BusiestNodeSeconds.
	BusiestNode        string  `json:"busiest_node"`
	BusiestNodeSeconds float64 `json:"busiest_node_cpu_s"`
}

// HostUsage divides the time of all processors of a host, in seconds, and counts its traffic.
type HostUsage struct {
	NodeSeconds      float64 `json:"node_cpu_s"`
	GeneratorSeconds float64 `json:"generator_cpu_s"`
	// OtherSeconds is the CPU time of the kernel's own threads and of other programs.
	OtherSeconds    float64 `json:"other_cpu_s"`
	StealSeconds    float64 `json:"steal_s"`
	DiskWaitSeconds float64 `json:"disk_wait_s"`
	IdleSeconds     float64 `json:"idle_s"`
	// SentBytes excludes loopback.
	SentBytes float64 `json:"sent_bytes"`
}

// AddScaled adds each field of other, multiplied by factor.
func (u *HostUsage) AddScaled(other HostUsage, factor float64) {
	u.NodeSeconds += factor * other.NodeSeconds
	u.GeneratorSeconds += factor * other.GeneratorSeconds
	u.OtherSeconds += factor * other.OtherSeconds
	u.StealSeconds += factor * other.StealSeconds
	u.DiskWaitSeconds += factor * other.DiskWaitSeconds
	u.IdleSeconds += factor * other.IdleSeconds
	u.SentBytes += factor * other.SentBytes
}

// SumSeconds returns the elapsed time multiplied by the number of processors.
func (u HostUsage) SumSeconds() float64 {
	return u.NodeSeconds + u.GeneratorSeconds + u.OtherSeconds + u.StealSeconds + u.DiskWaitSeconds + u.IdleSeconds
}
