package client

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/bivane/fabric/client/internal/nearest"
	"github.com/bivane/fabric/client/protocol"
)

const (
	// searchTickInterval is how often a search looks for overdue probes.
	searchTickInterval = 100 * time.Millisecond
	// A search that follows a slower handshake than minDistantHandshake starts before the first pings return.
	minDistantHandshake = 200 * time.Millisecond
	// Another site must be nearer by switchMargin, and in a routine search also by this fraction of the RTT.
	switchMargin         = nearest.MarginMs * time.Millisecond
	routineMarginDivisor = 10
	maxSiteMapBytes      = 16 << 20
)

// searchBudget bounds the connections and the memory of the searches of the whole process.
var searchBudget = semaphore.NewWeighted(256)

type searchOptions struct {
	// trustsHandshake is set if the current connection's handshake shows roughly how distant its site is.
	trustsHandshake bool
	// isRoutine is set if nothing suggests that the client has moved.
	isRoutine bool
	// isIncomplete is set if the result cannot be relied on for long.
	isIncomplete bool
}

// siteSearch runs the probes of a nearest.Search. One goroutine owns it, and runs the events of the others.
type siteSearch struct {
	ctx           context.Context
	current       *connection
	rule          *nearest.Search
	events        chan func()
	startedAt     time.Duration
	currentResult measurement
	// best is the nearest of the probes, or nil.
	best       *connection
	bestResult measurement
}

// searchSites moves to the nearest site, and makes it the preferred one. It runs without c.mutex.
func (c *Client) searchSites(current *connection, options searchOptions) {
	if searchBudget.Acquire(current.ctx, 1) != nil {
		return
	}
	s := &siteSearch{current: current, events: make(chan func()), bestResult: measurement{rtt: math.MaxInt64}}
	s.runProbes(options.trustsHandshake && current.handshakeDuration > minDistantHandshake)
	isIncomplete := options.isIncomplete || s.rule.HasMissedSite()
	searchBudget.Release(1)
	if s.isBestNearer(options.isRoutine) {
		s.best.isMeasured = true
		c.replaceConnection(current, s.best, func() { c.setHome(newLocation(s.best, s.bestResult), isIncomplete) })
		return
	}
	if s.best != nil {
		s.best.stream.Close()
	}
	c.mutex.Lock()
	defer c.unlock()
	if c.connection == current {
		c.setHome(newLocation(current, s.currentResult), isIncomplete)
		c.learnSites(current)
		if c.race == nil || c.race.probeInterval > 0 {
			c.seekNearerSite()
		}
	}
}

func (s *siteSearch) runProbes(startsEarly bool) {
	current, client := s.current, s.current.client
	var cancel context.CancelFunc
	s.ctx, cancel = context.WithCancel(current.ctx)
	defer cancel()
	isCurrentMeasured := false
	go func() {
		if result, err := current.measureRTT(current.ctx); err == nil {
			s.postEvent(func() {
				s.currentResult, isCurrentMeasured = result, true
				s.rule.RecordRTT(current.hello.Site, convertToMilliseconds(result.rtt))
			})
		}
	}()
	client.mutex.Lock()
	siteMap := client.siteMap
	client.unlock()
	s.rule = nearest.NewSearch(decodeSiteMap(siteMap), current.hello, convertToMilliseconds(current.handshakeDuration))
	for s.startedAt = readClock(); s.ctx.Err() == nil; {
		if isCurrentMeasured || startsEarly {
			sites, isFinished := s.rule.TakeProbes(s.getElapsedMs())
			if isFinished && isCurrentMeasured {
				return
			}
			for _, site := range sites {
				go s.probeSite(convertSite(site, current.baseURL))
			}
		}
		select {
		case event := <-s.events:
			event()
		case <-time.After(searchTickInterval):
		case <-s.ctx.Done():
		}
	}
}

func (s *siteSearch) getElapsedMs() float64 { return convertToMilliseconds(readClock() - s.startedAt) }

// postEvent returns false if the search has ended, and so will not run event.
func (s *siteSearch) postEvent(event func()) bool {
	select {
	case s.events <- event:
		return true
	case <-s.ctx.Done():
		return false
	}
}

func (s *siteSearch) probeSite(site Site) {
	client := s.current.client
	ctx, cancel := context.WithTimeout(s.ctx, dialTimeout)
	defer cancel()
	var result measurement
	conn, err := client.dialSite(ctx, site)
	if err == nil && conn.hello.Site != site.Name {
		// The sites share a URL, and DNS or anycast has chosen among them.
		conn.stream.Close()
		err = errUnsuitable
	}
	if err == nil {
		elapsedMs := s.getElapsedMs()
		s.postEvent(func() { s.rule.RecordHello(site.Name, conn.hello.Sites, elapsedMs) })
		result, err = conn.measureProbe(ctx)
	}
	if err != nil {
		s.postEvent(func() { s.rule.RecordFailure(site.Name) })
	} else if !s.postEvent(func() { s.recordProbe(conn, result) }) {
		conn.stream.Close()
	}
}

func (s *siteSearch) recordProbe(conn *connection, result measurement) {
	s.rule.RecordRTT(conn.hello.Site, convertToMilliseconds(result.rtt))
	if result.rtt < s.bestResult.rtt {
		conn, s.best, s.bestResult = s.best, conn, result
	}
	if conn != nil {
		go conn.stream.Close()
	}
}

func (s *siteSearch) isBestNearer(isRoutine bool) bool {
	margin := switchMargin
	if isRoutine {
		margin = max(margin, s.currentResult.rtt/routineMarginDivisor) + s.currentResult.jitter
	}
	// The first pings may have waited behind the pages of a document that was opening.
	if gain := s.currentResult.rtt - s.bestResult.rtt; gain > margin && s.current.handshakeDuration < 2*s.best.handshakeDuration+maxRecheckedError {
		if result, err := s.current.measureRTT(s.current.ctx); err == nil && result.rtt < s.currentResult.rtt {
			s.currentResult = result
		}
	}
	return s.currentResult.rtt-s.bestResult.rtt > margin
}

// decodeSiteMap returns no sites for a missing or malformed map. The search then follows the lists in each Hello.
func decodeSiteMap(compressed []byte) []*protocol.Site {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil
	}
	var siteMap protocol.SiteMap
	if encoded, err := io.ReadAll(io.LimitReader(reader, maxSiteMapBytes)); err != nil || siteMap.UnmarshalVT(encoded) != nil {
		return nil
	}
	return siteMap.Sites
}
