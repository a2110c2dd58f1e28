package fabric_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/consensus/replication"
	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

const distantSite = 5

// requestPath is a document at site 0, and the node that routes it for distantSite.
type requestPath struct {
	*cluster
	router, owner *world.Node
	// requests and lookupCount are what router has sent.
	requests    []*wire.Request
	lookupCount int
	// observeMessage sees the messages of all nodes.
	observeMessage func(*wire.Message)
}

func newRequestPath(t *testing.T) *requestPath {
	p := &requestPath{cluster: newCluster(t), observeMessage: func(*wire.Message) {}}
	p.appendEdits(0, 1, "first")
	p.readEdits(distantSite, 0)
	p.owner = p.listRankedReplicas()[0]
	p.router = p.getSiteNodes(distantSite)[p.owner.Index]
	p.OnSend = func(from, _ *world.Node, frame *wire.Frame) bool {
		for _, message := range frame.Messages {
			if from == p.router && message.GetRequest() != nil {
				p.requests = append(p.requests, message.GetRequest())
			} else if from == p.router && message.GetLookup() != nil {
				p.lookupCount++
			}
			p.observeMessage(message)
		}
		return true
	}
	return p
}

func newAppendRequest(edits *wire.Append) *wire.Request {
	return &wire.Request{Operation: &wire.Request_Append{Append: edits}}
}

// startRequests submits requests at the router in one turn.
func (p *requestPath) startRequests(requests ...*wire.Request) (waitForResponses func() []*wire.Response) {
	responses := make([]*wire.Response, len(requests))
	p.router.Do(func() {
		for index, request := range requests {
			getFabric(p.router).Service().Submit(documentID, request, func(response *wire.Response) { responses[index] = response })
		}
	})
	return func() []*wire.Response { return p.waitForResponses(responses) }
}

func (p *requestPath) waitForResponses(responses []*wire.Response) []*wire.Response {
	require.True(p.t, p.RunUntil(time.Minute, func() bool { return !slices.Contains(responses, nil) }))
	return responses
}

// callOwner sends requests in one frame, without a route.
func (p *requestPath) callOwner(requests ...*wire.Request) []*wire.Response {
	responses := make([]*wire.Response, len(requests))
	p.router.Do(func() {
		for index, request := range requests {
			getFabric(p.router).Links().GetPeer(p.owner.Self).Call(wire.NewRequestMessage(location.DocumentKey(documentID), request), time.Minute,
				func(reply *wire.Message, _ error) { responses[index] = reply.GetResponse() })
		}
	})
	return p.waitForResponses(responses)
}

func exhaustMemory(node *world.Node) (release func()) {
	const capacityBytes = 1 << 20
	controller := node.Environment().Admission
	controller.SetMemory(capacityBytes, 0)
	controller.Reserve(admission.Edit, capacityBytes)
	return func() { controller.Release(admission.Edit, capacityBytes) }
}

func TestRouterObeysRetryHintAndSessionMergesTheBacklog(t *testing.T) {
	const editCount = 100
	p := newRequestPath(t)
	editor, release := p.openSession(distantSite, service.OpenOptions{Editor: true}), exhaustMemory(p.owner)
	responses, expected := make([]*wire.Response, editCount), []string{}
	for index := range editCount {
		expected = append(expected, fmt.Sprint(index))
		editor.node.Do(func() {
			editor.Append(newAppend(uint64(2+index), expected[index]), func(response *wire.Response) { responses[index] = response })
		})
		if p.RunFor(10 * time.Millisecond); index == 0 {
			p.RunFor(time.Second)
		}
	}
	require.Nil(t, responses[0])
	release()
	for index, response := range p.waitForResponses(responses) {
		require.Nil(t, response.Error)
		require.Equal(t, []uint64{uint64(2 + index), 1}, []uint64{response.Acks[0].FirstSeq, uint64(response.Acks[0].Count)})
	}
	require.LessOrEqual(t, len(p.requests), int(2*time.Second/(farRTT+admission.BusyDelay))+3)
	require.Zero(t, p.lookupCount)
	require.Zero(t, p.owner.Environment().Admission.GetReservedBytes(admission.Edit))
	require.Equal(t, expected, p.readEdits(0, 1))
}

func TestRefusalReachesTheClientAtTheDeadline(t *testing.T) {
	p := newRequestPath(t)
	exhaustMemory(p.owner)
	request, startedAt := newAppendRequest(newAppend(2, "refused")), p.Now()
	request.SetElapsed(timeouts.RequestDeadline - time.Second)
	failure := p.startRequests(request)()[0].Error
	require.Equal(t, wire.ErrorCode_ERROR_CODE_OVERLOADED, failure.GetCode())
	require.Equal(t, admission.BusyDelay, failure.GetRetryAfter())
	require.InDelta(t, time.Second, p.Now()-startedAt, float64(time.Millisecond))
	require.Greater(t, p.requests[len(p.requests)-1].GetElapsed(), timeouts.RequestDeadline-3*farRTT)
}

func TestOwnerDropsAnExpiredRequest(t *testing.T) {
	p := newRequestPath(t)
	request := newAppendRequest(newAppend(2, "expired"))
	request.SetElapsed(timeouts.RequestDeadline + time.Millisecond)
	require.Equal(t, wire.ErrorCode_ERROR_CODE_UNAVAILABLE, p.callOwner(request)[0].Error.GetCode())
	require.Empty(t, p.readEdits(0, 1))
}

func TestEditFromAPeerOvertakesItsBackgroundRequest(t *testing.T) {
	p := newRequestPath(t)
	var commands []*wire.DocumentCommand
	p.observeMessage = func(message *wire.Message) {
		for _, entry := range message.GetRaft().GetEntries() {
			if message.Key == location.DocumentKey(documentID) {
				commands = append(commands, &wire.DocumentCommand{})
				require.NoError(t, commands[len(commands)-1].UnmarshalVT(entry.Data))
			}
		}
	}
	p.callOwner(&wire.Request{Operation: &wire.Request_Snapshot{Snapshot: &wire.Snapshot{Seq: 1}}}, newAppendRequest(newAppend(2, "second")))
	require.Len(t, commands[0].Edits, 1)
}

func TestRedirectOfOneRequestDoesNotResendTheOthers(t *testing.T) {
	p := newRequestPath(t)
	p.observeMessage = func(message *wire.Message) {
		if message.GetRequest().GetLocate() != nil && len(p.requests) == 1 {
			p.owner.Environment().Admission.Post(admission.Control, func() {
				getFabric(p.owner).Links().GetPeer(p.router.Self).Reply(message, wire.NewResponseMessage(replication.NewRedirect()))
			})
		}
	}
	waitForLocation := p.startRequests(wire.NewLocateRequest())
	p.RunFor(farRTT / 4)
	require.Nil(t, p.startRequests(newAppendRequest(newAppend(2, "second")))()[0].Error)
	require.EqualValues(t, 1, waitForLocation()[0].RedirectCount)
	require.Len(t, p.requests, 3)
}

func TestOverloadedHomeShardCausesNoSearch(t *testing.T) {
	p := newRequestPath(t)
	for _, node := range p.Nodes() {
		exhaustMemory(node)
	}
	p.router.Do(func() {
		getFabric(p.router).Service().Submit("missing", wire.NewLocateRequest(), func(*wire.Response) {})
	})
	p.RunFor(time.Second)
	firstCount := p.lookupCount
	p.RunFor(service.RequestTimeout)
	require.Greater(t, len(p.requests), 10, "the home shard refuses the reads")
	require.Equal(t, firstCount, p.lookupCount)
}

func TestRefusalInsideAMergedAppendAnswersOnlyItsOwnPart(t *testing.T) {
	p := newRequestPath(t)
	p.appendEdits(0, 2, "second", "third")
	editor, responses := p.openSession(distantSite, service.OpenOptions{Editor: true}), make([]*wire.Response, 3)
	editor.node.Do(func() {
		for index, edits := range []*wire.Append{newAppend(1, "first"), newAppend(2, "second", "other bytes"), newAppend(4, "fourth")} {
			edits.ElapsedMs = 1
			editor.Append(edits, func(response *wire.Response) { responses[index] = response })
		}
	})
	for index, response := range p.waitForResponses(responses) {
		require.Equal(t, []uint64{1 << index, 1}, []uint64{response.Acks[0].FirstSeq, uint64(response.Acks[0].Count)})
		require.Equal(t, index == 1, response.Error.GetCode() == wire.ErrorCode_ERROR_CODE_CLIENT_SEQ_REUSED)
	}
	require.Len(t, p.requests[len(p.requests)-2].GetAppend().Edits, 4)
}

func TestRouteWithoutAQuorumWaitsForAVoterInsteadOfPolling(t *testing.T) {
	p := newRequestPath(t)
	partition := p.Isolate(p.listHolders()...)
	waitForResponses := p.startRequests(newAppendRequest(newAppend(2, "second")))
	p.RunFor(3500 * time.Millisecond)
	require.LessOrEqual(t, getFabric(p.router).Statistics().Routing.Lookups, uint64(5))
	partition.Heal()
	owner := getFabric(p.router).Links().GetPeer(p.owner.Self)
	require.True(t, p.RunUntil(time.Minute, func() bool { return !owner.IsOverdue() }))
	returnedAt := p.Now()
	require.Nil(t, waitForResponses()[0].Error)
	require.Less(t, p.Now()-returnedAt, 5*farRTT)
}

func TestUnansweredRequestLeavesTheMemoryBudgetAtItsDeadline(t *testing.T) {
	c, _ := startTransferCluster(t, 4<<10, 1, 300<<10)
	controller := c.listRankedReplicas()[0].Environment().Admission
	c.startDistantMove()
	c.RunFor(time.Second)
	request := newDeleteRequest()
	request.SetElapsed(timeouts.RequestDeadline - farRTT)
	require.True(t, c.submitRequest(1, request).Error.IsRetryable(), "the deletion waits for the move")
	c.RunFor(farRTT)
	require.Zero(t, controller.GetReservedBytes(admission.Read))
}

// markBusy gives node the delay of a busy one, without slowing it.
func markBusy(node *world.Node) {
	node.Do(func() { node.Environment().Admission.SetClientDelay(admission.Read, admission.BusyDelay) })
}

func TestBusyNodeSendsTheEditsOfAnOpenBeforeItsRead(t *testing.T) {
	p := newRequestPath(t)
	markBusy(p.router)
	listener, requestCountAtAck := &recorder{}, 0
	p.router.Do(func() {
		options := service.OpenOptions{DocumentID: documentID, ClientID: "writer", Editor: true, HasEdits: true}
		getFabric(p.router).Service().Open(options, listener).Append(newAppend(2, "second"), func(*wire.Response) {
			requestCountAtAck = len(p.requests)
		})
	})
	p.RunFor(5 * farRTT)
	require.Equal(t, 1, requestCountAtAck)
	require.Equal(t, []string{"first", "second"}, listener.contents)
}

func TestBusyNodeReportsOnlyALastingPartition(t *testing.T) {
	p := newRequestPath(t)
	markBusy(p.router)
	holders := p.listHolders()
	p.Block(func(from, to *world.Node) bool {
		return from == p.router && slices.Contains(holders, to) || to == p.router && slices.Contains(holders, from)
	})
	for _, expected := range []wire.ErrorCode{wire.ErrorCode_ERROR_CODE_UNAVAILABLE, wire.ErrorCode_ERROR_CODE_SITE_ISOLATED} {
		require.Equal(t, expected, p.startRequests(newAppendRequest(newAppend(2, "second")))()[0].Error.GetCode())
	}
}
