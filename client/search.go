package client

import (
	"bytes"
	"compress/gzip"
	"context"
	"io"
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
	// A search that has finished within maxSettleTime of its first dial takes samples for settleDuration more.
	maxSettleTime, settleDuration = 1500 * time.Millisecond, 150 * time.Millisecond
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
	ctx       context.Context
	current   *connection
	rule      *nearest.Search
	events    chan func()
	startedAt time.Duration
	// results holds the open connections that have an RTT, current included.
	results map[*connection]measurement
}

// searchSites moves to the nearest site, and makes it the preferred one. It runs without c.mutex.
func (c *Client) searchSites(current *connection, options searchOptions) {
	if searchBudget.Acquire(current.ctx, 1) != nil {
		return
	}
	s := &siteSearch{current: current, events: make(chan func()), results: map[*connection]measurement{}}
	s.runProbes(options.trustsHandshake && current.handshakeDuration > minDistantHandshake)
	isIncomplete := options.isIncomplete || current.hello.GetHasProvisionalSites() || s.rule.HasMissedSite()
	searchBudget.Release(1)
	best := s.takeBest(options.isRoutine)
	home := newLocation(best, s.results[best])
	if best != current {
		c.replaceConnection(current, best, func() { c.setHome(home, isIncomplete) })
		return
	}
	c.mutex.Lock()
	defer c.unlock()
	if c.connection == current {
		c.setHome(home, isIncomplete)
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
	go s.measureConnection(s.ctx, current)
	client.mutex.Lock()
	siteMap := client.siteMap
	client.unlock()
	s.rule = nearest.NewSearch(decodeSiteMap(siteMap), current.hello, convertToMilliseconds(current.handshakeDuration))
	s.startedAt = readClock()
	for activeAt := s.startedAt; s.ctx.Err() == nil; s.runNextEvent() {
		result, isCurrentMeasured := s.results[current]
		if !isCurrentMeasured && !startsEarly {
			continue
		}
		sites, isFinished := s.rule.TakeProbes(s.getElapsedMs())
		for _, site := range sites {
			go s.probeSite(convertSite(site, current.baseURL))
		}
		if now := readClock(); !isFinished || !isCurrentMeasured {
			activeAt = now
		} else if now-activeAt >= settleDuration || current.handshakeDuration+now-s.startedAt > maxSettleTime || result.rtt <= switchMargin {
			return
		}
	}
}

func (s *siteSearch) runNextEvent() {
	select {
	case event := <-s.events:
		event()
	case <-time.After(searchTickInterval):
	case <-s.ctx.Done():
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
	ctx, cancel := context.WithTimeout(s.ctx, dialTimeout)
	defer cancel()
	conn, err := s.current.client.dialProbe(ctx, site)
	// If sites share a URL, DNS or anycast chooses among them.
	if err == nil && conn.hello.Site == site.Name {
		elapsedMs := s.getElapsedMs()
		s.postEvent(func() { s.rule.RecordHello(site.Name, conn.hello.Sites, elapsedMs) })
		if s.measureConnection(ctx, conn) && conn.ctx.Err() == nil {
			return
		}
	}
	if err == nil {
		conn.close(errProbeEnded)
	}
	s.postEvent(func() {
		delete(s.results, conn)
		s.rule.RecordFailure(site.Name)
	})
}

// measureConnection updates the result of conn with each sample, and reports whether there is one.
func (s *siteSearch) measureConnection(ctx context.Context, conn *connection) (hasResult bool) {
	_, _ = conn.measureRTT(ctx, func(result measurement) bool {
		isPosted := s.postEvent(func() {
			s.results[conn] = result
			s.rule.RecordRTT(conn.hello.Site, convertToMilliseconds(result.rtt))
		})
		hasResult = hasResult || isPosted
		return !isPosted
	})
	return hasResult
}

// takeBest returns the connection to use, and closes the other probes.
func (s *siteSearch) takeBest(isRoutine bool) *connection {
	best, currentResult, margin := s.current, s.results[s.current], switchMargin
	if isRoutine {
		margin = max(margin, currentResult.rtt/routineMarginDivisor) + currentResult.jitter
	}
	maxRTT := currentResult.rtt - margin
	for conn, result := range s.results {
		if result.rtt < maxRTT {
			best, maxRTT = conn, result.rtt
		}
	}
	for conn := range s.results {
		if conn != best && conn != s.current {
			conn.close(errProbeEnded)
		}
	}
	return best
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
