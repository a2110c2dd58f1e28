package link

import (
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/version"
	"github.com/bivane/fabric/internal/host"
)

type connectionKind uint8

const (
	kindControl connectionKind = iota
	kindBulk
	// kindInquiry only asks for the other end's cluster, and is never established.
	kindInquiry
)

// connectionPhase is the state of a connection. nextPhases has the transitions.
type connectionPhase uint8

const (
	// phaseQueued has no transport connection yet, and only collects messages. It outlasts the call that has created
	// the connection only while that waits in dialWindow.queue. Its peer cannot become suspected meanwhile.
	phaseQueued connectionPhase = iota
	// phaseConnecting lasts until the transport's handshake has ended.
	phaseConnecting
	// phaseOpen lasts until this end has accepted the other one's hello.
	phaseOpen
	// phaseHeld has the hello of a boot that would replace one which may be alive, and waits for a duplicateCheck.
	phaseHeld
	// phaseEstablished is the only phase in which messages and entries of the cluster state are delivered.
	phaseEstablished
	// phaseClosed is in no table of its manager or its peer. Timers and calls may still refer to the connection.
	phaseClosed
)

var nextPhases = [...][]connectionPhase{
	phaseQueued:      {phaseConnecting, phaseClosed},
	phaseConnecting:  {phaseOpen, phaseClosed},
	phaseOpen:        {phaseHeld, phaseEstablished, phaseClosed},
	phaseHeld:        {phaseOpen, phaseClosed},
	phaseEstablished: {phaseClosed},
	phaseClosed:      {},
}

// connection is this end's state of one transport connection. Each of its parts has a file with the code that uses it.
type connection struct {
	manager *Manager
	// id is set from phaseConnecting on.
	id host.ConnectionID
	// peer is nil on an accepted or seed connection until its hello arrives, and so never in phaseHeld or phaseEstablished.
	peer *Peer
	// address is the dialled address, or empty on an accepted connection.
	address string
	// The dialler chooses rank and kind. An accepted connection takes them from the hello.
	rank  uint64
	kind  connectionKind
	phase connectionPhase
	// isInFlushQueue is set while Manager.flushQueue holds the connection.
	isInFlushQueue bool

	setup  connectionSetup
	remote remoteEnd

	next     frameBuilder
	sent     sendWindow
	received receiveWindow
	state    stateExchange
	// Only a control connection uses path and background, and only a bulk connection uses bulk.
	path       pathMeasurements
	background backgroundQueue
	bulk       bulkState
}

// connectionSetup is the state of a connection before it is established or closed. Nothing in it is pending afterwards.
type connectionSetup struct {
	// helloTimer is pending from phaseConnecting on, and closes the connection unless it becomes established.
	helloTimer *host.Timer
	dialState  dialState
	// seedDone is the callback of a seed dial or an inquiry.
	seedDone func(*Peer, error)
	// duplicateCheck is set exactly in phaseHeld.
	duplicateCheck *duplicateCheck
}

// remoteEnd describes the process at the other end, from phaseOpen on.
type remoteEnd struct {
	handshake host.Handshake
	// openedAt is when the handshake ended.
	openedAt time.Duration
	// maxClusterVersion is 0 until the hello has arrived.
	maxClusterVersion version.Cluster
	// predatesCluster means that the process may still be about to learn the ID of the new cluster. It can be set in any phase.
	predatesCluster bool
}

// pathMeasurements is what the frames of a control connection show of its network path.
type pathMeasurements struct {
	baseline   rttBaseline
	idleJitter rttJitter
	packetLoss packetLoss
	// TCP had lost lostCount packets at the sent frame countedNumber.
	lostCount     int
	countedNumber uint64
	// newSample is reported after the piggyback of its frame, which holds the peer's coordinate.
	newSample    time.Duration
	hasNewSample bool
}

func (m *Manager) newConnection(peer *Peer, address string) *connection {
	return &connection{
		manager: m, peer: peer, address: address, phase: phaseQueued,
		state: stateExchange{stream: m.state.NewStream(), lazyStream: m.lazyState.NewStream(), revocationStream: m.revocations.NewStream()},
	}
}

func (c *connection) enterPhase(next connectionPhase) {
	if !slices.Contains(nextPhases[c.phase], next) {
		panic(fmt.Sprintf("link: connection %d cannot go from phase %d to phase %d", c.id, c.phase, next))
	}
	c.phase = next
}

func (c *connection) isQueued() bool { return c.phase == phaseQueued }

func (c *connection) isEstablished() bool { return c.phase == phaseEstablished }

func (c *connection) isClosed() bool { return c.phase == phaseClosed }

func (c *connection) isBulk() bool { return c.kind == kindBulk }
