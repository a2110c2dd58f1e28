package workload

import (
	"iter"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/scenario"
)

// Plan is the workload of a run. It builds documents on demand, because a process needs only its
// own share of them.
type Plan struct {
	*World
	groups       []*groupPlan
	storedRanges []storedRange
	// DocumentCount is the number of documents, idle ones included, without those that follow a session.
	DocumentCount int
	// SessionCount bounds the number of sessions once every document is open and every move has happened.
	SessionCount int
	// EditsPerSecond is the total rate after the limit of max_editor_rate.
	EditsPerSecond float64
}

// groupPlan holds what depends on all documents of a group. Its slices have one element per document.
type groupPlan struct {
	*scenario.Group
	index                      int
	editorCounts, viewerCounts []int32
	shares, editRates          []float64
	openRanks                  []int
	moves                      map[int][]scheduledMove
}

func (g *groupPlan) formatDocumentID(index int) string { return g.Name + "/" + strconv.Itoa(index) }

type scheduledMove struct {
	*scenario.Move
	start time.Duration
}

// NewPlan derives the plan of a valid scenario.
func NewPlan(s *scenario.Scenario) (*Plan, error) {
	world, err := NewWorld(s)
	if err != nil {
		return nil, err
	}
	plan := &Plan{World: world}
	for index := range s.Documents {
		group := &groupPlan{Group: &s.Documents[index], index: index}
		plan.groups = append(plan.groups, group)
		plan.DocumentCount += group.Count
		if s.IsSampled(group.Group) {
			plan.addStoredRanges(group)
			continue
		}
		random := world.NewRandom("group "+group.Name, 0)
		plan.drawUserCounts(group, random)
		group.openRanks = random.Perm(group.Count)
		plan.scheduleMoves(group, random.Perm(group.Count))
	}
	return plan, nil
}

func (p *Plan) drawUserCounts(group *groupPlan, random *rand.Rand) {
	group.editorCounts, group.viewerCounts = make([]int32, group.Count), make([]int32, group.Count)
	group.shares = getZipfShares(group.Count, group.Zipf)
	limits := make([]float64, group.Count)
	if group.Idle {
		group.editRates = limits
		return
	}
	for index := range limits {
		editorCount := drawUniform(random, group.Editors)
		viewerCount := drawUniform(random, group.Viewers)
		group.editorCounts[index], group.viewerCounts[index] = int32(editorCount), int32(viewerCount)
		limits[index] = float64(editorCount) * group.MaxEditorRate / float64(countTurns(group.Group, editorCount))
		p.SessionCount += editorCount*group.Tabs.Max() + viewerCount + group.IdleTabs + group.Bots
	}
	group.editRates = distributeRate(group.EditsPerSecond, group.shares, limits)
	for _, rate := range group.editRates {
		p.EditsPerSecond += rate
	}
}

// countTurns returns how many of a document's centres take turns at the start, or 1 without turns.
func countTurns(group *scenario.Group, editorCount int) int {
	if group.Turn.Duration == 0 {
		return 1
	}
	return max(1, min(len(group.Locations), editorCount))
}

// scheduleMoves takes the documents of successive [[moves]] from order, so that they are distinct
// until every document of the group has moved.
func (p *Plan) scheduleMoves(group *groupPlan, order []int) {
	group.moves = map[int][]scheduledMove{}
	takenCount := 0
	for moveIndex := range p.Scenario.Moves {
		move := &p.Scenario.Moves[moveIndex]
		if move.Documents != group.Name {
			continue
		}
		at := move.At.Duration + p.DrawJitter("moves", moveIndex, move.AtJitter)
		for rank := range move.Count {
			index := order[(takenCount+rank)%len(order)]
			start := at + spreadEvenly(move.Over.Duration, rank, move.Count)
			for round := 0; round < move.Repeat && start < p.Scenario.Duration.Duration; round++ {
				group.moves[index] = append(group.moves[index], scheduledMove{move, start})
				start += move.Every.Duration
				if move.Mode == scenario.Join || move.OldSessions != scenario.Closed {
					p.SessionCount += int(group.editorCounts[index])*group.Tabs.Max() + int(group.viewerCounts[index])
				}
			}
		}
		takenCount += move.Count
	}
}

func spreadEvenly(window time.Duration, rank, count int) time.Duration {
	return time.Duration(float64(window) * float64(rank) / float64(count))
}

// ListDocuments builds the documents for which isSelected returns true, given a document's number in
// the whole run, its ID and its first centre. It omits each StoredDocument.
func (p *Plan) ListDocuments(isSelected func(number int, documentID string, centre int) bool) iter.Seq[*Document] {
	return func(yield func(*Document) bool) {
		number := 0
		for _, group := range p.groups {
			purpose := "document " + group.Name
			for slot := range group.editorCounts {
				for period := range p.listLifetimes(group, slot) {
					index := slot + period.generation*group.Count
					random := p.NewRandom(purpose, index)
					centre := p.DrawSite(random, group.Locations[0])
					if isSelected(number, group.formatDocumentID(index), centre) && !yield(p.buildDocument(group, index, period, centre, random)) {
						return
					}
					number++
				}
			}
		}
	}
}

// GetSiteRates returns, for each of times, the edit rate that is offered at each site then.
func (p *Plan) GetSiteRates(times []time.Duration) [][]float64 {
	rates := make([][]float64, len(times))
	for index := range rates {
		rates[index] = make([]float64, len(p.Sites))
	}
	for document := range p.ListDocuments(func(int, string, int) bool { return len(times) > 0 }) {
		for index, at := range times {
			document.addSiteRates(rates[index], at, p.Scenario.Warmup.Duration)
		}
	}
	return rates
}
