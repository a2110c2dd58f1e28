package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/bivane/fabric/internal/harness/bench/scenario"
)

const maxSeedCount = 3

// addClientTraits gives a document's users their tabs and seeds, and adds its background clients. It has
// its own random stream, so those keys of a scenario do not change where the users are.
func (p *Plan) addClientTraits(document *Document, index int) {
	group, random := document.Group, p.NewRandom("clients "+document.Group.Name, index)
	mayVanish := slices.ContainsFunc(document.Phases, func(phase Phase) bool { return phase.OldSessions == scenario.Vanished })
	var tabCounts []int
	handoffCount := 0
	for phaseIndex := range document.Phases {
		phase := &document.Phases[phaseIndex]
		if phase.Mode == scenario.Handoff {
			handoffCount++
		}
		clients := make([]Member, 0, len(phase.Members))
		for number, member := range phase.Members {
			if number == len(tabCounts) {
				tabCounts = append(tabCounts, drawUniform(random, group.Tabs))
			}
			member.TabCount, member.MayVanish = 1, mayVanish
			if member.IsEditor {
				member.TabCount = tabCounts[number]
			}
			if member.TabCount > 1 || p.Scenario.Topology.TokenLifetime.Duration > 0 {
				member.Subject = fmt.Sprintf("user-%d-%d-%d-%d", document.GroupIndex, index, handoffCount, number)
			}
			if group.SeedAt != scenario.Editors {
				member.SeedSites = p.selections[group.SeedAt].drawDistinctSites(random, maxSeedCount)
			}
			for member.TabIndex = range member.TabCount {
				clients = append(clients, member)
			}
		}
		phase.Members = clients
	}
	document.Background = p.drawBackground(document, random)
}

func (p *Plan) drawBackground(document *Document, random *rand.Rand) (members []Member) {
	group, centre := document.Group, document.Phases[0].Centre
	if group.Idle || group.IdleTabs+group.Bots == 0 {
		return nil
	}
	if group.BackgroundAt != scenario.Editors {
		centre = p.DrawSite(random, group.BackgroundAt)
	}
	user := p.DrawUser(random, centre, group.SpreadKm)
	for number := range group.IdleTabs + group.Bots {
		members = append(members, Member{User: user, IsEditor: true, IsBot: number >= group.IdleTabs, OpenTime: document.OpenTime, TabCount: 1})
	}
	return members
}

// HasOwnToken reports whether the member's token has a claim that those of other clients lack.
func (m *Member) HasOwnToken() bool { return m.Subject != "" || m.IsBot }

// SelectTyping returns the member's share of its editor's process, which is one of typings.
func (m *Member) SelectTyping(typings []Typing) Typing {
	typing := typings[m.TurnIndex]
	typing.Rate /= float64(m.TabCount)
	return typing
}

// GetBotTyping returns the arrival process of one bot, which has no pauses.
func (d *Document) GetBotTyping() Typing {
	return Typing{Rate: d.Group.BotRate, MaxRate: d.Group.BotRate}
}
