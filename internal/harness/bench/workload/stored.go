package workload

import (
	"iter"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/location"
)

// maxDrawsPerSample ends the search for a kind of document that a small run does not have.
const maxDrawsPerSample = 64

// StoredDocument identifies a document of an idle group in a scenario with closed_probes. Millions of them
// cost no memory and no planning, because the indexes of a site's documents are consecutive.
type StoredDocument struct{ GroupIndex, Index, Site int }

// storedRange is the documents from first on, up to the index end.
type storedRange struct {
	first StoredDocument
	end   int
}

func (p *Plan) addStoredRanges(group *groupPlan) {
	sites, first := p.selections[group.Locations[0]], 0
	for rank, site := range sites.drawable {
		end := int(math.Round(float64(group.Count) * sites.cumulativeWeights[rank] / sites.cumulativeWeights[len(sites.drawable)-1]))
		if end > first {
			p.storedRanges = append(p.storedRanges, storedRange{StoredDocument{group.index, first, site}, end})
		}
		first = end
	}
}

// FormatStoredID returns the document ID of stored.
func (p *Plan) FormatStoredID(stored StoredDocument) string {
	return p.groups[stored.GroupIndex].formatDocumentID(stored.Index)
}

// ListStoredDocuments returns the stored documents whose clients run on the host with hostIndex. It
// interleaves the sites, so that each is loaded at a rate in proportion to its documents.
func (p *Plan) ListStoredDocuments(hosts NodeHosts, hostIndex int) iter.Seq[StoredDocument] {
	const roundCount = 1 << 14
	ranges := slices.DeleteFunc(slices.Clone(p.storedRanges), func(r storedRange) bool { return !slices.Contains(hosts[r.first.Site], hostIndex) })
	return func(yield func(StoredDocument) bool) {
		for round := range roundCount {
			for _, r := range ranges {
				stored, count := r.first, r.end-r.first.Index
				for stored.Index += count * round / roundCount; stored.Index < r.first.Index+count*(round+1)/roundCount; stored.Index++ {
					if hosts.FindDocumentHost(p.FormatStoredID(stored), stored.Site) == hostIndex && !yield(stored) {
						return
					}
				}
			}
		}
	}
}

// BuildStoredDocument returns the plan of stored.
func (p *Plan) BuildStoredDocument(stored StoredDocument) *Document {
	group := p.groups[stored.GroupIndex]
	return &Document{
		ID: group.formatDocumentID(stored.Index), Group: group.Group, GroupIndex: group.index, CreationSite: stored.Site,
		InitialBytes: DrawByteCount(p.NewRandom("document "+group.Name, stored.Index), group.InitialBytes),
		OpenTime:     Never, CloseTime: Never,
		Phases: []Phase{{Start: BeforeWarmup, Arrival: BeforeWarmup, Centre: stored.Site, TurnCount: 1}},
	}
}

// DrawStoredByShard draws about count stored documents, equally many of each home shard.
func (p *Plan) DrawStoredByShard(random *rand.Rand, count int) []StoredDocument {
	quota, counts := (count+location.ShardCount-1)/location.ShardCount, map[string]int{}
	return drawStored(random, p.storedRanges, min(quota*location.ShardCount, 2*count), func(stored StoredDocument) bool {
		shard := location.HomeShardKey(location.DocumentKey(p.FormatStoredID(stored)))
		counts[shard]++
		return counts[shard] <= quota
	})
}

// DrawStoredByNode draws count stored documents for each of nodeIndexes, among those for which the map
// predicts a replica on that node of site.
func (p *Plan) DrawStoredByNode(random *rand.Rand, site int, nodeIndexes []int, count int) []StoredDocument {
	ranges := slices.DeleteFunc(slices.Clone(p.storedRanges), func(r storedRange) bool {
		return !slices.Contains(p.ListReplicaSites(r.first.Site), site)
	})
	nodes, counts := ListNodesByRange(p.NodeCounts[site]), map[int]int{}
	return drawStored(random, ranges, count*len(nodeIndexes), func(stored StoredDocument) bool {
		node := nodes[protocol.SelectNodeIndex(p.FormatStoredID(stored), len(nodes))]
		counts[node]++
		return counts[node] <= count && slices.Contains(nodeIndexes, node)
	})
}

// drawStored draws uniformly from ranges, with repetition.
func drawStored(random *rand.Rand, ranges []storedRange, count int, accept func(StoredDocument) bool) (drawn []StoredDocument) {
	var ends []int
	total := 0
	for _, r := range ranges {
		total += r.end - r.first.Index
		ends = append(ends, total)
	}
	for attempt := 0; total > 0 && len(drawn) < count && attempt < maxDrawsPerSample*count; attempt++ {
		number := random.IntN(total)
		index, _ := slices.BinarySearch(ends, number+1)
		stored := ranges[index].first
		if stored.Index = ranges[index].end - (ends[index] - number); accept(stored) {
			drawn = append(drawn, stored)
		}
	}
	return drawn
}
