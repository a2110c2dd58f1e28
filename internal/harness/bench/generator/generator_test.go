package generator

import (
	"encoding/json"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/gatewaytest"
	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/result"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

// testScenario has 3 documents with 2 editors, who never pause and so type exactly 20 edits each.
// The in-memory service owns every document in Paris.
const testScenario = `name = "test"
warmup = "100ms"
duration = "1s"
topology = { edge_sites = 4, core_sites = 0, nodes_per_site = [1, 1], sessions_per_connection = 3 }
[[documents]]
name = "teams"
count = 3
edits_per_second = 1000
max_editor_rate = 20
editors = [2, 2]
viewers = [1, 1]
locations = ["site:tokyo"]
created_at = "site:paris"
initial_edits = 300
reads_per_second = 30
read_from = "site:london"
`

func runGenerator(t *testing.T, extraKeys string, interceptor servicetest.Interceptor) *result.Measurements {
	return runScenario(t, testScenario+extraKeys, interceptor)
}

func runScenario(t *testing.T, content string, interceptor servicetest.Interceptor) *result.Measurements {
	t.Parallel()
	s, err := scenario.Parse([]byte(content))
	require.NoError(t, err)
	world, err := workload.NewWorld(s)
	require.NoError(t, err)
	service := servicetest.New(t)
	service.SetInterceptor(interceptor)
	job := Job{Scenario: *s, NodeHosts: world.AssignHosts(1, workload.Regional), Count: 1, Concurrency: 2, StoredConcurrency: 2, IsUnreplicated: true}
	for _, site := range world.Sites {
		job.ClientURLs = append(job.ClientURLs, []string{gatewaytest.Start(t, gateway.Config{Service: service, Site: site.Name}).URL})
	}
	commandReader, commandWriter := io.Pipe()
	updateReader, updateWriter := io.Pipe()
	defer commandWriter.Close()
	go func() { updateWriter.CloseWithError(Serve(t.Context(), commandReader, updateWriter)) }()
	commands, updates := json.NewEncoder(commandWriter), json.NewDecoder(updateReader)
	var update Update
	sendAndWait := func(message any, stage Stage) {
		require.NoError(t, commands.Encode(message))
		for update.Stage < stage {
			require.NoError(t, updates.Decode(&update))
		}
	}
	sendAndWait(job, Ready)
	sendAndWait(Command{Origin: time.Now().Add(s.Warmup.Duration)}, Drained)
	sendAndWait(Command{Verify: true}, Finished)
	return update.Measurements
}

func TestEveryEditIsMeasuredAndDelivered(t *testing.T) {
	measured := runGenerator(t, "", nil)
	group := measured.Groups[0]
	require.Empty(t, measured.Violations)
	require.Equal(t, []int{3, 9, 3}, []int{measured.Documents, measured.Sessions, measured.Connections})
	require.Equal(t, []uint64{120, 120, 240}, []uint64{group.Offered, group.Acknowledged, group.Delivery.Count()})
	require.GreaterOrEqual(t, group.Ack.Quantile(0.001), 2.0, "the least access RTT")
	require.NotZero(t, group.Read.Count())
}

func TestManySubscribersAreMeasuredInFull(t *testing.T) {
	measured := runGenerator(t, `[[documents]]
name = "lecture"
count = 1
edits_per_second = 1000
max_editor_rate = 20
editors = [2, 2]
viewers = [40, 40]`, nil)
	group := measured.Groups[1]
	require.Empty(t, measured.Violations)
	require.Equal(t, []uint64{40 * 41, 40 * 41}, []uint64{group.Delivery.Count(), group.DeliveryExcess.Count()})
}

func TestOnlyTheNextEqualEditBypassesTheChecker(t *testing.T) {
	m := &member{document: &document{generator: &generator{job: &Job{}}, recentEdits: &editCache{}}}
	newEdit := func(seq uint64) *client.Edit {
		return &client.Edit{Seq: seq, ClientId: "a", ClientSeq: 1, Data: []byte("x")}
	}
	for seq := range uint64(4) {
		m.document.recentEdits.addEdit(checkedEdit{Edit: newEdit(seq), author: m})
	}
	for _, edit := range []*client.Edit{
		newEdit(1), newEdit(3), newEdit(2 + uint64(len(editCache{}))), {Seq: 2, ClientId: "a", ClientSeq: 1},
		{Seq: 2, ClientId: "a", Data: []byte("x")}, {Seq: 2, ClientSeq: 1, Data: []byte("x")},
	} {
		var checked []*client.Edit
		s := &subscription{member: m, checkEdits: func(edits []*client.Edit) { checked = edits }}
		s.handlePage(&client.Page{Edits: []*client.Edit{newEdit(1), edit}})
		require.Equal(t, []*client.Edit{edit}, checked)
	}
}

func TestTravelResendsEditsTypedOffline(t *testing.T) {
	measured := runGenerator(t, "[[moves]]\ndocuments = 'teams'\ncount = 3\nover = '300ms'\nto = 'site:paris'\noffline = '400ms'", nil)
	group := measured.Groups[0]
	require.Empty(t, measured.Violations)
	require.Equal(t, []uint64{120, 9, 3}, []uint64{group.Acknowledged, group.Open.Count(), group.Follow.CountBucket(0)})
}

func TestFollowTimeIsInfiniteIfTheDocumentStays(t *testing.T) {
	measured := runGenerator(t, "[[moves]]\ndocuments = 'teams'\ncount = 2\nover = '300ms'\nto = 'site:osaka'\nmode = 'handoff'", nil)
	require.Empty(t, measured.Violations)
	require.EqualValues(t, 2, measured.Groups[0].Follow.InfiniteCount)
}

func TestFollowTimeOmitsADestinationThatTravellersNeverReached(t *testing.T) {
	measured := runGenerator(t, `[[moves]]
documents = "teams"
count = 3
over = "0s"
to = "site:osaka"
offline = "900ms"
[[moves]]
documents = "teams"
count = 3
at = "400ms"
over = "0s"
to = "site:paris"`, nil)
	follow := measured.Groups[0].Follow
	require.Empty(t, measured.Violations)
	require.Equal(t, []uint64{3, 0}, []uint64{follow.FiniteCount, follow.InfiniteCount})
}

func TestViewersOpenOverTheWindow(t *testing.T) {
	measured := runGenerator(t, `[[documents]]
name = "lecture"
count = 1
editors = [1, 1]
viewers = [10, 10]
open_over = "3s"`, nil)
	require.Empty(t, measured.Violations)
	require.EqualValues(t, 1+4, measured.Groups[1].Open.Count(), "the editor, and the viewers at 0, 300, 600 and 900 ms")
}

func TestWrongResponsesAreViolations(t *testing.T) {
	for expected, corruptResponse := range map[checker.Kind]func(*wire.Response){
		checker.HopLimit: func(response *wire.Response) { response.ForwardCount = 4 },
		checker.SingleDomainAck: func(response *wire.Response) {
			for _, ack := range response.Acks {
				ack.StoredAt = []string{servicetest.OwnerSite}
			}
		},
		checker.LostEdit: func(response *wire.Response) {
			if page := response.Page; len(page.GetEdits()) > 0 {
				page.Edits = page.Edits[1:]
			}
		},
	} {
		t.Run(string(expected), func(t *testing.T) {
			measured := runGenerator(t, "", func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
				response := execute().CloneVT()
				corruptResponse(response)
				done(response)
			})
			require.Positive(t, measured.ViolationCounts[expected])
		})
	}
}

func TestQuorumUnderOverlappingFaults(t *testing.T) {
	replicas := []replica{{Node: faults.Node{Site: 0}}, {Node: faults.Node{Site: 1}}, {Node: faults.Node{Site: 2}}}
	newImpact := func(kind scenario.FaultKind, healedAt time.Duration, sites ...int) impact {
		fault := &trackedFault{Injection: &faults.Injection{Fault: scenario.Fault{Kind: kind}}, targets: map[faults.Node]bool{}}
		fault.healedAt.Store(int64(healedAt))
		for _, site := range sites {
			fault.targets[replicas[site].Node] = true
		}
		return impact{fault: fault}
	}
	hasQuorum := func(impacts ...impact) bool { return (&faultState{impacts: impacts}).hasQuorum(replicas) }
	crash := newImpact(scenario.Crash, workload.Never, 0)
	require.True(t, hasQuorum(crash, newImpact(scenario.Pause, time.Second, 1), newImpact(scenario.Slow, workload.Never, 2)))
	require.True(t, hasQuorum(crash, newImpact(scenario.Isolate, workload.Never, 1, 2)))
	require.False(t, hasQuorum(crash, newImpact(scenario.Isolate, workload.Never, 0, 1)))
	require.False(t, hasQuorum(crash, newImpact(scenario.Destroy, time.Second, 1)))
}

func TestFaultHitsTheReplicasOnEveryNodeOfItsTarget(t *testing.T) {
	s, err := scenario.Parse([]byte(testScenario + "[[faults]]\nkind = 'crash'\nat = '0s'\ntarget = 'site:london'"))
	require.NoError(t, err)
	s.Topology.NodesPerSite = scenario.Range[int]{3, 3}
	plan, err := workload.NewPlan(s)
	require.NoError(t, err)
	job := &Job{Scenario: *s, Injections: faults.BuildSchedule(plan), NodeHosts: plan.AssignHosts(1, workload.Regional), Count: 1}
	g, err := newGenerator(t.Context(), job)
	require.NoError(t, err)
	for index, node := range []string{"london-1", "london-2", "london-3"} {
		d := g.documents[index]
		d.location.replicas = g.convertReplicas(&client.Location{Replicas: []*protocol.Replica{{Site: "london", Node: node}}})
		d.handleFaultStart(g.faults.faults[0])
		require.Len(t, d.faultState.impacts, 1, node)
	}
}

func TestTabsAndBotsHaveSessionsAndOnlyPeopleAreMeasured(t *testing.T) {
	measured := runGenerator(t, "idle_tabs = 2\nbots = 1\nbot_rate = 20", nil)
	require.Empty(t, measured.Violations)
	require.Equal(t, 18, measured.Sessions)
	require.EqualValues(t, 120, measured.Groups[0].Offered)
	require.EqualValues(t, (120+60)*5, measured.Groups[0].Delivery.Count())
}

func TestHandoffLeavesSessionsBehind(t *testing.T) {
	for _, end := range []string{"open", "hidden", "vanished"} {
		t.Run(end, func(t *testing.T) {
			measured := runGenerator(t,
				"tabs = [2, 2]\n[[moves]]\ndocuments = 'teams'\ncount = 3\nover = '300ms'\nmode = 'handoff'\nold_sessions = '"+end+"'", nil)
			require.Empty(t, measured.Violations)
			require.Equal(t, 2*3*5, measured.Sessions)
		})
	}
}

func TestGeneratedDocumentsAreCreatedAndEdited(t *testing.T) {
	measured := runGenerator(t, "[[documents]]\nname = 'new'\ncount = 3\nedits_per_second = 1000\nreads_per_second = 100\ncreated_at = 'generated'\nopen_over = '100ms'", nil)
	require.Empty(t, measured.Violations)
	require.EqualValues(t, 3, measured.Groups[1].Create.Count())
	require.NotZero(t, measured.Groups[1].Acknowledged)
}
