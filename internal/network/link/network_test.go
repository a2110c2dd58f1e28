package link_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/network/link"
	"github.com/bivane/fabric/internal/storage/memory"
)

const rtt = 40 * time.Millisecond

// network runs managers in virtual time over connections that behave like TCP with TLS.
type network struct {
	t         testing.TB
	clock     *host.Clock
	random    *rand.Rand
	listeners map[string]*process
	// blocked holds the (sender, receiver) names between which traffic vanishes.
	blocked map[[2]string]bool
	// getExtraDelays returns one extra delay for each copy of the frame that arrives.
	getExtraDelays func(from *endpoint, frame *wire.Frame) []time.Duration
	// onRestart receives the next process of one that has restarted itself.
	onRestart func(*process)
	lastID    host.ConnectionID
}

func newNetwork(t testing.TB, seed uint64) *network {
	return &network{
		t: t, clock: host.NewClock(time.Time{}), random: rand.New(rand.NewPCG(seed, 0)),
		listeners: map[string]*process{}, blocked: map[[2]string]bool{}, getExtraDelays: deliverOnce, onRestart: func(*process) {},
	}
}

func deliverOnce(*endpoint, *wire.Frame) []time.Duration { return []time.Duration{0} }

func (n *network) runFor(duration time.Duration) {
	end := n.clock.Now() + duration
	for next, ok := n.clock.NextDeadline(); ok && next <= end; next, ok = n.clock.NextDeadline() {
		n.clock.SetNow(next)
		n.clock.RunTimers()
	}
	n.clock.SetNow(end)
}

// waitUntil returns the virtual time that passed until condition held.
func (n *network) waitUntil(timeout time.Duration, condition func() bool) time.Duration {
	n.t.Helper()
	start := n.clock.Now()
	for !condition() {
		require.Less(n.t, n.clock.Now()-start, timeout, "condition does not hold")
		n.runFor(time.Millisecond)
	}
	return n.clock.Now() - start
}

type endpoint struct {
	id                       host.ConnectionID
	owner                    *process
	other                    *endpoint
	isOpen, isClosed, isBulk bool
	// isStalled is set by a lost segment, after which TCP delivers nothing for a long time.
	isStalled bool
	queue     []*wire.Frame
}

// process is one boot of a node. It records the events of its manager and echoes calls.
type process struct {
	*link.Manager
	store       *memory.Store
	isDiskHung  bool
	network     *network
	env         *host.Environment
	endpoints   []*endpoint
	wakeTimer   *host.Timer
	isDead      bool
	rejectsTLS  bool
	pausedUntil time.Duration
	holdsCalls  bool
	onMessage   func()
	lastSyncID  uint64

	log                                  bytes.Buffer
	messages                             []*wire.Message
	resetCount, restartCount, frameCount int
	lastResetAt                          time.Duration
}

func (n *network) startNode(name string) *process { return n.startNodeAt(name, name+":1") }

// startNodeAt starts a node with an empty disk.
func (n *network) startNodeAt(name, address string) *process {
	return n.startProcess(name, address, memory.New(nil))
}

// startCopyAt starts another process from a copy of the synced disk.
func (p *process) startCopyAt(address string) *process {
	return p.network.startProcess(p.env.Self.Name, address, p.store)
}

func (n *network) startProcess(name, address string, image *memory.Store) *process {
	p := &process{network: n}
	p.store = image.Clone(0, p.startSync)
	clock := host.NewClock(time.Time{})
	clock.SetNow(n.clock.Now())
	p.env = &host.Environment{
		Admission: admission.New(admission.Config{Clock: clock, Now: clock.Now, Wake: func() {}}),
		Self:      &wire.Node{Name: name, Site: name, FailureDomain: name, Address: address},
		BootID:    n.random.Uint64() | 1, Clock: clock, Random: n.random, Network: p,
		Disk: host.NewDisk(p.store, clock), Logger: slog.New(slog.NewTextHandler(&p.log, nil)),
		Signer: world.Signer{Self: &wire.Node{Name: name, Site: name}},
		Restart: func() {
			p.crash()
			n.onRestart(p.startCopyAt(address))
		},
	}
	p.Manager = link.NewManager(p.env, p)
	p.wakeTimer = n.clock.NewTimer(func() { p.runTurn(func() {}) })
	n.listeners[address] = p
	p.runTurn(func() {})
	return p
}

func (p *process) runTurn(event func()) {
	now := p.network.clock.Now()
	switch {
	case p.isDead:
	case now < p.pausedUntil:
		p.network.clock.AfterFunc(p.pausedUntil-now, func() { p.runTurn(event) })
	default:
		p.env.Clock.SetNow(now)
		event()
		for p.env.Admission.RunTurn(p.endTurn) {
			continue
		}
		deadline, _ := p.env.Clock.NextDeadline()
		p.wakeTimer.Reset(deadline - now)
	}
}

func (p *process) endTurn() {
	p.DeliverLocal()
	p.Flush()
	p.env.Disk.Flush()
}

// pauseFor resumes with the timers before the queued events, which is the worst order.
func (p *process) pauseFor(duration time.Duration) {
	p.pausedUntil = p.network.clock.Now() + duration
	p.runTurn(func() {})
}

func (p *process) cutPower() {
	p.isDead = true
	delete(p.network.listeners, p.env.Self.Address)
}

func (p *process) crash() {
	for _, e := range p.endpoints {
		p.Close(e.id)
	}
	p.cutPower()
}

func (p *process) addEndpoint() *endpoint {
	p.network.lastID++
	e := &endpoint{id: p.network.lastID, owner: p}
	p.endpoints = append(p.endpoints, e)
	return e
}

func (p *process) findEndpoint(id host.ConnectionID) *endpoint {
	return p.endpoints[slices.IndexFunc(p.endpoints, func(e *endpoint) bool { return e.id == id })]
}

func (n *network) isBlocked(from, to *process) bool {
	return n.blocked[[2]string{from.env.Self.Name, to.env.Self.Name}]
}

func (p *process) DialAny(address string) host.ConnectionID { return p.Dial(address) }

func (p *process) Dial(address string) host.ConnectionID {
	n := p.network
	e := p.addEndpoint()
	startedAt := p.network.clock.Now()
	target := n.listeners[address]
	if target == nil {
		n.clock.AfterFunc(rtt, e.reportClose)
	} else if target.rejectsTLS {
		n.clock.AfterFunc(2*rtt, func() { p.runTurn(func() { p.HandleClose(e.id, host.ErrTLSRejected) }) })
	} else if !n.isBlocked(p, target) && !n.isBlocked(target, p) {
		n.clock.AfterFunc(max(2*rtt, target.pausedUntil-startedAt), func() {
			if e.isClosed || p.isDead {
				return
			}
			e.other = target.addEndpoint()
			e.other.other = e
			e.transmit(0, func() { e.other.reportOpen(startedAt) })
			e.reportOpen(startedAt)
		})
	}
	return e.id
}

func (e *endpoint) reportOpen(startedAt time.Duration) {
	e.isOpen = true
	for _, frame := range e.queue {
		e.transmitFrame(frame)
	}
	node := e.other.owner.env.Self
	e.owner.runTurn(func() {
		e.owner.HandleOpen(e.id, host.Handshake{Site: node.Name, Node: node.Name, StartedAt: startedAt})
	})
}

func (e *endpoint) reportClose() {
	e.owner.runTurn(func() { e.owner.HandleClose(e.id, errors.New("connection reset")) })
}

func (e *endpoint) transmit(extraDelay time.Duration, arrive func()) {
	n := e.owner.network
	e.isStalled = e.isStalled || n.isBlocked(e.owner, e.other.owner)
	if !e.isStalled {
		n.clock.AfterFunc(rtt/2+extraDelay, arrive)
	}
}

func (e *endpoint) transmitFrame(frame *wire.Frame) {
	e.isBulk = e.isBulk || frame.Hello.GetBulk()
	for _, delay := range e.owner.network.getExtraDelays(e, frame) {
		// The delay of a large frame is its transmission time.
		for at := host.ProgressInterval; at < delay && frame.SizeVT() > 1<<20; at += host.ProgressInterval {
			e.transmit(at, func() { e.other.owner.runTurn(func() { e.other.owner.HandleProgress(e.other.id) }) })
		}
		e.transmit(delay, func() {
			if receiver := e.other.owner; receiver.isDead || e.other.isClosed {
				e.other.transmit(0, e.reportClose)
			} else {
				receiver.runTurn(func() { receiver.HandleFrame(e.other.id, frame.CloneVT()) })
			}
		})
	}
}

func (p *process) Send(id host.ConnectionID, frame *wire.Frame) int {
	p.frameCount++
	if e := p.findEndpoint(id); e.isOpen {
		e.transmitFrame(frame.CloneVT())
	} else {
		e.queue = append(e.queue, frame.CloneVT())
	}
	return frame.SizeVT()
}

func (p *process) Close(id host.ConnectionID) {
	e := p.findEndpoint(id)
	e.isClosed = true
	if e.other != nil {
		e.transmit(0, e.other.reportClose)
	}
}

func (p *process) startSync(syncID uint64) {
	p.lastSyncID = syncID
	if !p.isDiskHung {
		p.network.clock.AfterFunc(0, p.finishSync)
	}
}

func (p *process) finishSync() {
	p.store.CompleteSync(p.lastSyncID)
	p.runTurn(func() { p.env.Disk.HandleSynced(p.lastSyncID) })
}

func (p *process) HandleMessage(from *link.Peer, message *wire.Message) {
	p.messages = append(p.messages, message)
	if p.onMessage != nil {
		p.onMessage()
	}
	if !p.holdsCalls {
		from.Reply(message, message)
	}
}

func (p *process) HandleReset(*link.Peer) {
	p.resetCount++
	p.lastResetAt = p.env.Clock.Now()
}

func (p *process) HandleRestart(*link.Peer)                    { p.restartCount++ }
func (p *process) HandleHealthChange(*link.Peer)               {}
func (p *process) FillPiggyback(*link.Peer) *wire.Piggyback    { return nil }
func (p *process) HandlePiggyback(*link.Peer, *wire.Piggyback) {}
func (p *process) HandleRTT(*link.Peer, time.Duration)         {}

func (p *process) getLink(to *process) *link.Peer { return p.GetPeer(to.env.Self) }

type callResult struct {
	reply           *wire.Message
	err             error
	completionCount int
}

func (r *callResult) isDone() bool { return r.completionCount > 0 }

func (r *callResult) recordReply(reply *wire.Message, err error) {
	r.reply, r.err = reply, err
	r.completionCount++
}

func (p *process) startCall(to *process, text string) *callResult {
	result := &callResult{}
	p.runTurn(func() { p.getLink(to).Call(newMessage("key", text), 20*time.Second, result.recordReply) })
	return result
}

func (p *process) runCall(to *process) error {
	result := p.startCall(to, "")
	p.network.waitUntil(time.Minute, result.isDone)
	return result.err
}

func newMessage(key, text string) *wire.Message {
	message := wire.NewOutcome(errors.New(text))
	message.Key = key
	return message
}

func (p *process) describeMessages() (descriptions []string) {
	for _, message := range p.messages {
		descriptions = append(descriptions, fmt.Sprint(message.Key, ":", len(message.GetOutcome().Refusal)))
	}
	return descriptions
}

// startPair returns two connected nodes without recorded messages.
func startPair(t testing.TB) (n *network, a, b *process) {
	n = newNetwork(t, 1)
	a, b = n.startNode("a"), n.startNode("b")
	require.NoError(t, a.runCall(b))
	n.runFor(time.Second)
	b.messages, a.frameCount, b.frameCount = nil, 0, 0
	return n, a, b
}

func (p *process) TuneForBulk(host.ConnectionID) {}

func (p *process) CountLostPackets(host.ConnectionID) int { return 0 }

func (p *process) SetPacingRate(host.ConnectionID, int) {}
