package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/scenario"
)

const (
	// BeforeWarmup is the time of what happens before the run's clock starts.
	BeforeWarmup = time.Duration(math.MinInt64 / 2)
	// Never is the time of what does not happen.
	Never = time.Duration(math.MaxInt64 / 2)
)

// Document is the plan for one document.
type Document struct {
	ID         string
	Group      *scenario.Group
	GroupIndex int
	// EditsPerSecond is divided equally among the document's editors, also after a join.
	EditsPerSecond float64
	ReadsPerSecond float64
	InitialBytes   int
	// CreationSite is where the document is preloaded, unless it is created by its first edit.
	CreationSite int
	// OpenTime is when the editors and the first viewer open their sessions.
	OpenTime time.Duration
	// CloseTime is when all its sessions end, or Never. IsSuccessor is set if it opens when another closes.
	CloseTime   time.Duration
	IsSuccessor bool
	// IsNew is set if its first editor creates it, and IsDeleted if it is deleted after CloseTime.
	IsNew, IsDeleted bool
	// Phases holds the initial users and then the users after each move.
	Phases []Phase
	// Background holds the idle tabs and the bots. They open with the editors, and stay where they are.
	Background []Member
}

// Phase is a period in which a document's users stay where they are.
type Phase struct {
	// Start is when the previous phase ends, and Arrival when the users connect.
	Start, Arrival time.Duration
	// Mode is empty in the first phase. After a travel Members has the same clients as before, and
	// after a join it starts with them.
	Mode        scenario.MoveMode
	OldSessions scenario.SessionEnd
	Members     []Member
	// Centre is the first centre of the initial users, or the destination of the move.
	Centre int
	// TurnCount is how many centres take turns, or 1.
	TurnCount int
}

// Member is one client of a document.
type Member struct {
	User
	IsEditor bool
	// TurnIndex is the position of the member's centre in the rotation of turns.
	TurnIndex int
	// OpenTime is the earliest time at which the member has a session.
	OpenTime time.Duration
	// TabCount is the number of clients that share the editor's edits. If it is above 1, they have the
	// same Subject and follow each other, and the member is the one at TabIndex.
	TabCount, TabIndex int
	Subject            string
	IsBot              bool
	// Unless SeedSites is empty, the client knows only those sites and must find its own.
	SeedSites []int
	// MayVanish is set if one of the document's moves cuts connections without a close.
	MayVanish bool
}

func (p *Phase) countEditors() (count int) {
	for _, member := range p.Members {
		if member.IsEditor && member.TabIndex == 0 {
			count++
		}
	}
	return count
}

// GetTypingStart returns when the editors begin to type. Travellers also type while they are offline.
func (p *Phase) GetTypingStart() time.Duration {
	if p.Mode == scenario.Handoff {
		return p.Arrival
	}
	return p.Start
}

// ListEditorSites returns the site of each editor.
func (p *Phase) ListEditorSites() []int {
	var sites []int
	for _, member := range p.Members {
		if member.IsEditor && member.TabIndex == 0 {
			sites = append(sites, member.Site)
		}
	}
	return sites
}

func (p *Plan) buildDocument(group *groupPlan, index int, period lifetime, centre int, random *rand.Rand) *Document {
	document := &Document{
		ID:             group.formatDocumentID(index),
		Group:          group.Group,
		GroupIndex:     group.index,
		EditsPerSecond: group.editRates[period.slot],
		ReadsPerSecond: group.ReadsPerSecond * group.shares[period.slot],
		InitialBytes:   DrawByteCount(random, group.InitialBytes),
		CreationSite:   centre,
		Phases:         []Phase{p.drawFirstPhase(group, period.slot, centre, random)},
		CloseTime:      period.end,
		IsSuccessor:    period.generation > 0,
		IsNew:          period.isNew || group.CreatedAt == scenario.FirstEdit || group.CreatedAt == scenario.Generated,
		IsDeleted:      period.isDeleted,
	}
	document.scheduleOpens(group.openRanks[period.slot], period.start)
	moves := slices.SortedStableFunc(slices.Values(group.moves[period.slot]), func(a, b scheduledMove) int {
		return cmp.Compare(a.start, b.start)
	})
	for _, move := range moves {
		if period.start <= move.start && move.start < period.end {
			document.Phases = append(document.Phases, p.drawNextPhase(document, move, random))
		}
	}
	if group.CreatedAt != scenario.Editors && group.CreatedAt != scenario.FirstEdit && group.CreatedAt != scenario.Generated {
		document.CreationSite = p.DrawSite(random, group.CreatedAt)
	} else if members := document.Phases[0].Members; len(members) > 0 {
		document.CreationSite = members[0].Site
	}
	p.addClientTraits(document, index)
	return document
}

// scheduleOpens gives the document the part of its group's open window that has the given rank. The
// viewers open evenly in that part. The editors open at its start, so that they can race to create it.
func (d *Document) scheduleOpens(rank int, start time.Duration) {
	group, members := d.Group, d.Phases[0].Members
	d.OpenTime = start
	if group.OpenAt.Duration != 0 || group.OpenOver.Duration != 0 {
		d.OpenTime = group.OpenAt.Duration + spreadEvenly(group.OpenOver.Duration, rank, group.Count)
	}
	editorCount, part := d.Phases[0].countEditors(), group.OpenOver.Duration/time.Duration(group.Count)
	for index := range members {
		members[index].OpenTime = d.OpenTime
		if index > editorCount {
			members[index].OpenTime += spreadEvenly(part, index-editorCount, len(members)-editorCount)
		}
	}
}

func (p *Plan) drawFirstPhase(group *groupPlan, index, centre int, random *rand.Rand) Phase {
	centres := []int{centre}
	for _, location := range group.Locations[1:] {
		centres = append(centres, p.DrawSite(random, location))
	}
	editorCount := int(group.editorCounts[index])
	phase := Phase{Start: BeforeWarmup, Arrival: BeforeWarmup, Centre: centre, TurnCount: countTurns(group.Group, editorCount)}
	for number := range editorCount + int(group.viewerCounts[index]) {
		phase.Members = append(phase.Members, Member{
			User:      p.DrawUser(random, centres[number%len(centres)], group.SpreadKm),
			IsEditor:  number < editorCount,
			TurnIndex: number % phase.TurnCount,
		})
	}
	return phase
}

func (p *Plan) drawNextPhase(document *Document, move scheduledMove, random *rand.Rand) Phase {
	previous := document.Phases[len(document.Phases)-1]
	phase := Phase{
		Start:       move.start,
		Arrival:     min(move.start+move.Offline.Duration, p.Scenario.Duration.Duration),
		Mode:        move.Mode,
		OldSessions: move.OldSessions,
		Centre:      p.drawDestination(random, move.Move, previous.Centre),
		TurnCount:   1,
	}
	arriving := previous.Members
	if move.Mode == scenario.Join {
		arriving, phase.Members = document.Phases[0].Members, slices.Clone(previous.Members)
		if document.Group.Turn.Duration > 0 {
			phase.TurnCount += previous.TurnCount
		}
	}
	for _, member := range arriving {
		member.User = p.DrawUser(random, phase.Centre, document.Group.SpreadKm)
		member.TurnIndex = phase.TurnCount - 1
		phase.Members = append(phase.Members, member)
	}
	return phase
}

// addSiteRates adds the rate of each editor who types at the given time to the editor's site.
func (d *Document) addSiteRates(rates []float64, at, warmup time.Duration) {
	if at < d.OpenTime || at >= d.CloseTime {
		return
	}
	phase := &d.Phases[0]
	for index := range d.Phases {
		if d.Phases[index].Start <= at {
			phase = &d.Phases[index]
		}
	}
	turnIndex := 0
	if phase.TurnCount > 1 {
		turnIndex = int((at+warmup)/d.Group.Turn.Duration) % phase.TurnCount
	}
	rate := d.getTypingRate(phase)
	for _, member := range phase.Members {
		if member.IsEditor && member.TabIndex == 0 && member.TurnIndex == turnIndex {
			rates[member.Site] += rate
		}
	}
}

// getTypingRate returns the mean edit rate of one editor of phase, during the editor's turns.
func (d *Document) getTypingRate(phase *Phase) float64 {
	return min(d.Group.MaxEditorRate, d.EditsPerSecond*float64(phase.TurnCount)/float64(max(phase.countEditors(), 1)))
}

// ListTypings returns the arrival process of the editors of phase, by their Member.TurnIndex.
func (d *Document) ListTypings(phase *Phase, warmup time.Duration) []Typing {
	typing := Typing{
		Rate: d.getTypingRate(phase), MaxRate: d.Group.MaxEditorRate, Turn: d.Group.Turn.Duration, Origin: -warmup, TurnCount: phase.TurnCount,
	}
	var typings []Typing
	for typing.TurnIndex = range phase.TurnCount {
		typings = append(typings, typing)
	}
	return typings
}
