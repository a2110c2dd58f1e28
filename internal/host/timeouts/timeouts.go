// Package timeouts derives the durations that depend on each other across packages. A duration that only
// one package relies on stays in that package. The tests state each relation with its reason.
//
// Every value excludes the network's round trips and the delay of a busy node, which its user adds.
package timeouts

import "time"

// The bounds that the fabric promises.
const (
	// Recovery is the time from the end of a fault until every document is writable (P5).
	Recovery = 10 * time.Second
	// Request is the time in which a request gets an answer or a refusal.
	Request = 5 * time.Second
	// Failover is the time from the stop of an owner, busy or not, until a nearby replica serves.
	Failover = time.Second
)

// RequestDeadline is the age at which a request gets a retryable error. It leaves the rest of Request to a
// late timer and to the delivery of that error.
const RequestDeadline = Request - 500*time.Millisecond

// GatewayDeadline is the age at which a client gets its first byte, whatever the event loop does. It follows
// RequestDeadline, because the fabric's own error names the cause.
const GatewayDeadline = Request - 250*time.Millisecond

// ProgressNotice separates the signs of progress that a client gets from then on.
const ProgressNotice = Request / 2

// The detection of a silent peer.
const (
	// Acknowledgement is how long a node may hold back the acknowledgement of an awaited frame.
	Acknowledgement = 60 * time.Millisecond
	// ProbeDelay is the silence before the first probe. It exceeds a typical commit, so that a forwarded
	// request causes no probe.
	ProbeDelay = Acknowledgement + 15*time.Millisecond
	// MaxStall is how long a node may stand still without a notice, and keep its documents.
	MaxStall = 220 * time.Millisecond
	// The wait for a probe's answer has ProbeStepCount steps of ProbeStep. The peer is overdue after the first.
	ProbeStep      = MaxStall / ProbeStepCount
	ProbeStepCount = 5
	// Suspicion is the silence after which a peer counts as failed.
	Suspicion = ProbeDelay + ProbeStepCount*ProbeStep
	// TCPRetransmission is how long after one RTT Linux sends a lost packet again, if no other has followed it.
	TCPRetransmission = 200 * time.Millisecond
	// ClientSilence is how long a client library of the first release waits before it leaves a node.
	ClientSilence = 300 * time.Millisecond
	// DiskStall is how long a sync takes before the disk counts as failed.
	DiskStall = Failover / 2
)

// The detection of a silent peer while either end is busy.
const (
	// BusyDelay is the delay of its peers' frames at which a node tells them that it is busy.
	BusyDelay = 25 * time.Millisecond
	// BusyLifetime is how long a node counts as busy after the last evidence.
	BusyLifetime   = 3 * time.Second
	BusyProbeDelay = 250 * time.Millisecond
	BusyProbeStep  = (BusySuspicion - BusyProbeDelay) / ProbeStepCount
	// The step falls from BusyProbeStep to ProbeStep in the LoadMemory after a busy period.
	LoadMemory = 10 * time.Second
	// BusyNoticeInterval separates the notices of a node that is too busy to read its sockets.
	BusyNoticeInterval = BusyProbeDelay - 4*BusyDelay
	// BusySuspicion leaves the rest of Failover for the round trips of the probes, the election and the retry.
	BusySuspicion = Failover * 7 / 10
)

// Connections.
const (
	// Keepalive is the interval between the exchanges on a watched link without traffic.
	Keepalive = 2 * time.Second
	// ConnectionSilence ends a silent dial or connection. TCP's own backoff would delay the recovery from
	// a long partition by up to minutes.
	ConnectionSilence = 1500 * time.Millisecond
	// MaxConnectionSilence bounds ConnectionSilence with its round trips and delays.
	MaxConnectionSilence = Recovery / 2
	// Handshake is the transport's own limit, for connections that no link waits for.
	Handshake = MaxConnectionSilence + time.Second
	// MaxRedialDelay separates the dials of a failed peer that something waits for.
	MaxRedialDelay = time.Second
)

// Replication and repair.
const (
	// MaxSpareDelay is how long an append waits for others if no commit needs its recipient.
	MaxSpareDelay = 160 * time.Millisecond
	// Retransmission is how long a member may make no progress before its leader sends a heartbeat.
	Retransmission = 200 * time.Millisecond
	// LeaderCheck is how long a voter waits for its link to confirm or suspect the leader.
	LeaderCheck = Suspicion + TCPRetransmission
	// MaxElection keeps estimates from a slow period that has ended from lengthening an election.
	MaxElection = Recovery - MaxConnectionSilence - MaxRedialDelay
	// OpenRepair and ClosedRepair are how long a node is unavailable before its replicas are replaced.
	OpenRepair   = 5 * time.Second
	ClosedRepair = 5 * OpenRepair
)
