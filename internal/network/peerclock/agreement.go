package peerclock

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/network/link"
)

const (
	checkInterval = 5 * time.Second
	maxDrift      = time.Second
)

type agreement struct {
	env           *host.Environment
	links         *link.Manager
	hasFullSample func() bool
	isConfirmed   bool
	// A start is a clock's time when this node's monotonic clock was 0. helloStarts has those of sampledSites, which begins with this node's site.
	ownStart     time.Time
	helloStarts  []time.Time
	sampledSites []string
}

// StartAgreement keeps host.Clock.AgreedTime at the time of a majority of sites. It takes the node's HasFullSample.
// It sends messages only until a comparison has had a full sample, and while the wall time differs.
func StartAgreement(env *host.Environment, links *link.Manager, hasFullSample func() bool) {
	a := &agreement{
		env: env, links: links, hasFullSample: hasFullSample,
		ownStart: env.Clock.AgreedTime().Add(-env.Clock.Now()), sampledSites: []string{env.Self.Site},
	}
	links.OnHello = a.addHello
	env.Clock.Schedule(checkInterval, a.compareClocks)
}

// addHello corrects the time before the first comparison. A hello precedes its sender's votes and recovery reports, so an owner
// that has heard from both other members has a majority's time for its first edit.
func (a *agreement) addHello(hello *wire.Hello) {
	if hello.UnixMilliseconds == 0 || len(a.helloStarts) == sampleSize || slices.Contains(a.sampledSites, hello.Node.Site) {
		return
	}
	clock := a.env.Clock
	a.sampledSites = append(a.sampledSites, hello.Node.Site)
	a.helloStarts = append(a.helloStarts, time.UnixMilli(hello.UnixMilliseconds).Add(-clock.Now()))
	clock.SetAgreedTime(a.ownStart.Add(clock.Now() + findMajorityOffset(a.ownStart, a.helloStarts)))
}

func (a *agreement) compareClocks() {
	clock := a.env.Clock
	clock.Schedule(checkInterval, a.compareClocks)
	if a.isConfirmed && clock.WallTime().Sub(clock.AgreedTime()).Abs() <= maxDrift {
		return
	}
	isFullSample := a.hasFullSample()
	MeasureOffset(a.env, a.links, func(offset time.Duration) {
		a.isConfirmed, a.links.OnHello = isFullSample, nil
		clock.SetAgreedTime(clock.WallTime().Add(offset))
	})
}
