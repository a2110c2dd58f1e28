package emulation

import (
	"runtime"
	"sync"
	"time"
)

// The poll interval is just under the least one-way delay of any connection, from minPollInterval to maxPollInterval.
const minPollInterval = 100 * time.Microsecond

const (
	processorsPerPoller = 2
	// minBurstSize is the number of readable sockets in one poll that indicates a document with many subscribers.
	minBurstSize = 16
)

// clientPoller reads client sockets periodically. Their delays start at the kernel's arrival time, so
// reading early gains nothing. Waiting in Go's poller would make each write of a node wake this process,
// which a remote client does not cost it, and would pass all subscribers through one thread.
type clientPoller struct {
	scheduler *scheduler
	timer     *Timer
	// readable belongs to the timer's callback.
	readable []*clientConn

	mutex       sync.Mutex
	descriptors *descriptorSet
	conns       map[int]*clientConn
	interval    time.Duration
}

var getClientPollers = sync.OnceValues(func() (pollers []*clientPoller, err error) {
	pollerCount := max(1, runtime.GOMAXPROCS(0)/processorsPerPoller)
	for range pollerCount {
		s := getScheduler()
		if pollerCount > 1 {
			s = newScheduler() // The reads of a document with many subscribers must not delay the timers that send edits.
		}
		p := &clientPoller{scheduler: s, conns: map[int]*clientConn{}, interval: maxPollInterval}
		if p.descriptors, err = newDescriptorSet(); err != nil {
			return nil, err
		}
		p.timer, pollers = s.newTimer(p.pollConns), append(pollers, p)
	}
	return pollers, nil
})

func (p *clientPoller) addConn(c *clientConn, rtt time.Duration) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.descriptors.addDescriptor(c.descriptor); err != nil {
		return err
	}
	p.interval = max(min(p.interval, rtt/2-minPollInterval), minPollInterval)
	p.conns[c.descriptor] = c
	if len(p.conns) == 1 {
		p.timer.Reset(p.interval)
	}
	return nil
}

// removeConn must precede the close of the descriptor. Later calls do nothing.
func (p *clientPoller) removeConn(c *clientConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conns[c.descriptor] == c {
		delete(p.conns, c.descriptor)
		p.descriptors.removeDescriptor(c.descriptor)
	}
}

func (p *clientPoller) pollConns() {
	p.mutex.Lock()
	hasMore := p.descriptors.visitReadable(func(descriptor int) { p.readable = append(p.readable, p.conns[descriptor]) })
	if hasMore {
		p.timer.Reset(0)
	} else if len(p.conns) > 0 {
		p.timer.Reset(p.interval)
	}
	p.mutex.Unlock()
	for _, c := range p.readable {
		c.receiveSegments(len(p.readable) >= minBurstSize)
	}
	clear(p.readable)
	p.readable = p.readable[:0]
}
