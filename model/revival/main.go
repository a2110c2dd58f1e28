// Command revival checks location.JudgeReplica and location.AdmitsClaim, and the protocol around them, against repeated
// revivals of a home shard and disks that return. It exits with 1 if the verdict of an experiment is unexpected.
package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
)

var (
	printsTraces = flag.Bool("traces", false, "print the counterexample of each violation")
	selectsLong  = flag.Bool("long", false, "check only the product's rules, in larger scopes")
)

type experiment struct {
	name string
	rules
	scope
	// expected is the violation to search for. If it is empty, every property must hold.
	expected violation
}

var (
	linearScope          = scope{maxRevivalCount: 3, maxWriteCount: 3, maxSwapCount: 3}
	forkedScope          = scope{maxRevivalCount: 2, maxWriteCount: 3, maxSwapCount: 4, allowsForks: true}
	equalGenerationScope = scope{maxRevivalCount: 2, maxWriteCount: 3, maxSwapCount: 4, allowsForks: true, replacesSurvivors: true}
	tailScope            = scope{maxRevivalCount: 2, maxWriteCount: 3, maxSwapCount: 2, allowsForks: true, allowsTails: true}

	shortExperiments = []experiment{
		{"the product", rules{}, linearScope, ""},
		{"the product, with forks", rules{}, forkedScope, ""},
		{"the product, with uncommitted entries", rules{}, tailScope, ""},
		{"a revival commits its survivor's whole log", rules{commitsTail: true}, tailScope, displacedEdits},
		{"release 0.3.0", rules{isRelease030: true}, linearScope, displacedEdits},
		{"release 0.3.0", rules{isRelease030: true}, linearScope, erasedEdits},
		{"void disks claim", rules{voidDisksClaim: true}, linearScope, deletedIDServes},
		{"void disks serve before they report", rules{voidDisksServe: true}, linearScope, displacedEdits},
		{"revivals have numbers instead of random IDs", rules{revivalsAreNumbered: true}, forkedScope, twoOwners},
		{"replicas recover before all nodes have reported", rules{recoversWhileIncomplete: true}, linearScope, twoOwners},
		{"creations precede the reports", rules{createsWhileIncomplete: true}, linearScope, twoOwners},
		{"a conflict erases", rules{conflictsErase: true}, linearScope, erasedEdits},
		{"a conflict keeps", rules{conflictsKeep: true}, linearScope, hiddenContent},
		{"a peer counts as the home shard", rules{trustsPeers: true}, scope{maxRevivalCount: 3, maxWriteCount: 3, maxSwapCount: 4}, displacedEdits},
		{"void disks recover from their peers", rules{voidDisksTrustPeers: true}, linearScope, mixedHistories},
		{"the lineage in queries alone", rules{voidDisksTrustPeers: true}, equalGenerationScope, ""},
		{"neither the lineage in queries nor the void rule", rules{voidDisksTrustPeers: true, queriesOmitLineage: true}, equalGenerationScope, mixedHistories},
		{"every tombstone erases", rules{everyTombstoneErases: true}, linearScope, displacedEdits},
	}
	longExperiments = []experiment{
		{"the product", rules{}, scope{maxRevivalCount: 3, maxWriteCount: 3, maxSwapCount: 4}, ""},
		{"the product, with forks", rules{}, scope{maxRevivalCount: 3, maxWriteCount: 3, maxSwapCount: 3, allowsForks: true}, ""},
		{"the product, with uncommitted entries", rules{}, scope{maxRevivalCount: 2, maxWriteCount: 3, maxSwapCount: 4, allowsForks: true, allowsTails: true}, ""},
	}
)

// visit is a state of the search, with the step that first reached it.
type visit struct {
	state
	parentIndex          int32
	stepIndex, nodeIndex uint8
}

// searchStates explores e breadth first. It returns the visits, of which the last one has broken found, unless that is empty.
func (e experiment) searchStates() (visits []visit, found violation) {
	visits, isSeen := []visit{{}}, map[state]bool{{}: true}
	t := &transition{state: &state{}, rules: e.rules, scope: e.scope}
	for parentIndex := 0; parentIndex < len(visits); parentIndex++ {
		for stepIndex, next := range steps {
			for nodeIndex := range nodeCount {
				*t.state, t.violations = visits[parentIndex].state, t.violations[:0]
				if next.isGlobal && nodeIndex > 0 || !next.apply(t, &t.nodes[nodeIndex]) {
					continue
				}
				t.checkInvariants()
				reached := visit{*t.state, int32(parentIndex), uint8(stepIndex), uint8(nodeIndex)}
				if index := slices.IndexFunc(t.violations, func(v violation) bool { return e.expected == "" || v == e.expected }); index >= 0 {
					return append(visits, reached), t.violations[index]
				}
				slices.Reverse(t.nodes[:]) // The nodes are symmetric.
				if reached.state != visits[parentIndex].state && !isSeen[reached.state] && !isSeen[*t.state] {
					visits, isSeen[reached.state] = append(visits, reached), true
				}
			}
		}
	}
	return visits, ""
}

func printTrace(visits []visit, index int) {
	if index == 0 {
		return
	}
	last := visits[index]
	printTrace(visits, int(last.parentIndex))
	description := steps[last.stepIndex].name
	if !steps[last.stepIndex].isGlobal {
		description = fmt.Sprintf("node %d %s", last.nodeIndex, description)
	}
	fmt.Printf("    %-56s registered: %v\n", description, last.shard.registered)
}

func main() {
	flag.Parse()
	experiments, exitStatus := shortExperiments, 0
	if *selectsLong {
		experiments = longExperiments
	}
	for _, e := range experiments {
		visits, found := e.searchStates()
		verdict := "ok"
		if found != e.expected {
			verdict, exitStatus = "FAIL", 1
		}
		fmt.Printf("%s %s: %d states, violation %q\n", verdict, e.name, len(visits), found)
		if found != "" && (*printsTraces || found != e.expected) {
			printTrace(visits, len(visits)-1)
		}
	}
	os.Exit(exitStatus)
}
