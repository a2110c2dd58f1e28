package simulation

import (
	"bytes"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/httpapi"
	"github.com/bivane/fabric/internal/gateway/yjs/compaction"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/mailbox"
	"github.com/bivane/fabric/internal/serving/service"
)

// httpCluster serves the HTTP API in front of a script's nodes. It needs a synctest bubble, whose time is separate from the script's.
type httpCluster struct {
	*script
	mutex    sync.Mutex
	gateways map[string]*httpGateway
}

type httpGateway struct {
	service.Service
	cluster *httpCluster
	site    string
	handler *httpapi.Handler
	// While isHeld is set, the requests that it accepts wait in held.
	isHeld func(*wire.Request) bool
	held   []func()
	// commitDuration delays the responses to edits and claims.
	commitDuration time.Duration
	// timesOutEdits replaces the responses to edits with a timeout.
	timesOutEdits bool
}

func runWithHTTPCluster(t *testing.T, test func(*testing.T, *httpCluster)) {
	c := &httpCluster{script: newEmptyScript(t, newScriptConfig()), gateways: map[string]*httpGateway{}}
	synctest.Test(t, func(t *testing.T) {
		c.t = t
		for _, site := range []string{"A", "F", "G"} {
			g, gate := &httpGateway{cluster: c, site: site}, capacitytest.NewLoop().Gate
			yjs := compaction.New(compaction.Config{
				Service: g, Gate: gate, Logger: slog.New(slog.DiscardHandler), Registerer: prometheus.NewRegistry(),
				CheckHealth: func() *protocol.Error { return nil },
			})
			g.handler = httpapi.New(httpapi.Config{Service: g, Yjs: yjs, Gate: gate, CountError: func(*protocol.Error) {}})
			c.gateways[site] = g
		}
		test(t, c)
		time.Sleep(time.Minute) // The compactions after deletions end.
	})
}

func (g *httpGateway) Submit(_ string, request *wire.Request, done func(*wire.Response)) {
	g.cluster.mutex.Lock()
	defer g.cluster.mutex.Unlock()
	if request.GetElapsed() >= mailbox.MaxWait {
		done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "the request is too old to start"))
		return
	}
	if respond := done; g.commitDuration > 0 && (hasEdit(request) || isClaim(request)) {
		done = func(response *wire.Response) { time.AfterFunc(g.commitDuration, func() { respond(response) }) }
	}
	if respond := done; g.timesOutEdits && hasEdit(request) {
		done = func(*wire.Response) {
			respond(wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "no owner answered in time"))
		}
	}
	run := func() { done(g.cluster.Submit(g.cluster.getNode(g.site), g.cluster.id, request)) }
	if g.isHeld != nil && g.isHeld(request) {
		g.held = append(g.held, run)
	} else {
		run()
	}
}

func hasEdit(request *wire.Request) bool { return len(request.GetAppend().GetEdits()) > 0 }

func isClaim(request *wire.Request) bool {
	return request.GetAppend().GetAttempt().GetCommand() == wire.AttemptCommand_ATTEMPT_COMMAND_CLAIM
}

func isRead(request *wire.Request) bool { return request.GetRead() != nil }

func (c *httpCluster) holdRequests(site string, isHeld func(*wire.Request) bool) (release func()) {
	g := c.gateways[site]
	c.mutex.Lock()
	defer c.mutex.Unlock()
	g.isHeld = isHeld
	return func() {
		c.mutex.Lock()
		for _, run := range g.held {
			run()
		}
		g.isHeld, g.held = nil, nil
		c.mutex.Unlock()
		synctest.Wait()
	}
}

// sendWrite returns the code of the error, which is empty after a success, and the seq of the response.
func (c *httpCluster) sendWrite(site, method, query string, body []byte) (code string, seq uint64) {
	response, request := httptest.NewRecorder(), httptest.NewRequest(method, "/?"+query, bytes.NewReader(body))
	if method == http.MethodPatch {
		c.gateways[site].handler.ServeYjsDocument(response, request, "notes")
	} else {
		c.gateways[site].handler.ServeDocument(response, request, "notes/edits")
	}
	var result struct {
		Code string
		Seq  uint64
	}
	require.NoError(c.t, json.Unmarshal(response.Body.Bytes(), &result))
	return result.Code, result.Seq
}

func (c *httpCluster) requirePatch(expectedCode, site string, update []byte) {
	c.t.Helper()
	code, _ := c.sendWrite(site, http.MethodPatch, "", update)
	require.Equal(c.t, expectedCode, code)
}

func (c *httpCluster) requireAppend(expectedCode string, expectedSeq uint64, site, query string) {
	c.t.Helper()
	code, seq := c.sendWrite(site, http.MethodPost, query, largeEdit)
	require.Equal(c.t, expectedCode, code)
	require.Equal(c.t, expectedSeq, seq)
}

func (c *httpCluster) readLastSeq() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.Submit(c.getNode("A"), c.id, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{Limit: new(uint32(0))}}}).Page.Seq
}

var (
	largeEdit       = bytes.Repeat([]byte("x"), 100<<10)
	baseUpdate      = yjstest.EncodeInsertion(1, 0, "old")
	unrelatedUpdate = yjstest.EncodeInsertion(3, 0, "other")
)

func encodeReplacement(text string) []byte {
	return yjstest.JoinReplacement(yjstest.EncodeInsertionAfter(2, 0, text, 1, 2), yjstest.EncodeDeletion(1, 0, 1))
}

func TestRunningPatchHasNoEffectAfterItsRepetitionIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		exists bool
		text   string
	}{"small": {true, "new"}, "staged": {true, strings.Repeat("n", service.MaxEditBytes+1)}, "missing document": {false, "new"}} {
		t.Run(name, func(t *testing.T) {
			runWithHTTPCluster(t, func(t *testing.T, c *httpCluster) {
				replacement := encodeReplacement(test.text)
				if test.exists {
					c.requirePatch("", "A", unrelatedUpdate)
				}
				release := c.holdRequests("G", isRead)
				c.requirePatch("in_progress", "G", replacement)
				c.requirePatch("missing_yjs_dependency", "A", replacement)
				c.requirePatch("", "A", baseUpdate)
				seq := c.readLastSeq()
				release()
				require.Equal(t, seq, c.readLastSeq())
				c.requirePatch("unavailable", "G", replacement)
				c.requirePatch("", "G", replacement)
				require.Equal(t, seq+1, c.readLastSeq())
			})
		})
	}
}

func isRefusal(request *wire.Request) bool {
	return request.GetAppend().GetAttempt().GetCommand() == wire.AttemptCommand_ATTEMPT_COMMAND_REFUSE
}

func TestPatchThatAnotherAttemptHasStoredIsNotRefused(t *testing.T) {
	for name, isStoredBeforeFence := range map[string]bool{"before the fence": true, "before the repetition": false} {
		t.Run(name, func(t *testing.T) {
			runWithHTTPCluster(t, func(_ *testing.T, c *httpCluster) {
				replacement := encodeReplacement("new")
				c.requirePatch("", "A", unrelatedUpdate)
				release := c.holdRequests("A", isRefusal)
				c.requirePatch("in_progress", "A", replacement)
				c.requirePatch("", "G", baseUpdate)
				if !isStoredBeforeFence {
					release()
					c.requirePatch("unavailable", "G", replacement)
				}
				c.requirePatch("", "G", replacement)
				release()
				c.requirePatch("", "A", replacement)
			})
		})
	}
}

func TestSlowRefusalOfAPatchAnswersItsRepetitionWhileOthersEdit(t *testing.T) {
	runWithHTTPCluster(t, func(_ *testing.T, c *httpCluster) {
		c.requirePatch("", "A", unrelatedUpdate)
		release := c.holdRequests("A", isRead)
		c.requirePatch("in_progress", "A", encodeReplacement("new"))
		release()
		c.requirePatch("", "G", yjstest.EncodeInsertion(4, 0, "typed"))
		c.holdRequests("A", isRead) // Another job would not finish.
		c.requirePatch("missing_yjs_dependency", "A", encodeReplacement("new"))
	})
}

func TestRunningPatchAddsNoEditAfterItsRepetitionHasSucceeded(t *testing.T) {
	runWithHTTPCluster(t, func(t *testing.T, c *httpCluster) {
		release := c.holdRequests("G", hasEdit)
		c.requirePatch("in_progress", "G", baseUpdate)
		c.requirePatch("", "A", baseUpdate)
		release()
		require.EqualValues(t, 1, c.readLastSeq())

		// The two attempts find different parts of this update in the document.
		merged := yjs.MergeValidUpdates([][]byte{unrelatedUpdate, yjstest.EncodeInsertion(4, 0, "more")})
		release = c.holdRequests("G", hasEdit)
		c.requirePatch("in_progress", "G", merged)
		c.requirePatch("", "A", unrelatedUpdate)
		c.requirePatch("", "A", merged)
		release()
		c.requirePatch("", "G", merged)
		require.EqualValues(t, 3, c.readLastSeq())
	})
}

func TestPatchIsStoredAgainAfterASnapshotHasDroppedIt(t *testing.T) {
	runWithHTTPCluster(t, func(t *testing.T, c *httpCluster) {
		c.requireAppend("", 1, "A", "")
		c.requirePatch("", "A", baseUpdate)
		snapshot := &wire.Snapshot{Seq: 2, Data: unrelatedUpdate}
		require.Nil(t, c.Submit(c.getNode("A"), c.id, &wire.Request{Operation: &wire.Request_Snapshot{Snapshot: snapshot}}).Error)
		c.requirePatch("", "A", baseUpdate)
		require.EqualValues(t, 3, c.readLastSeq())
	})
}

func TestSlowAnonymousAppendIsStoredOnceAcrossNodes(t *testing.T) {
	for _, query := range []string{"", "expected_seq=0"} {
		t.Run(query, func(t *testing.T) {
			runWithHTTPCluster(t, func(t *testing.T, c *httpCluster) {
				releaseFirst, releaseSecond := c.holdRequests("G", hasEdit), c.holdRequests("F", hasEdit)
				c.requireAppend("in_progress", 0, "G", query)
				c.requireAppend("in_progress", 0, "F", query)
				releaseSecond()
				c.holdRequests("A", hasEdit) // The stored edit is not sent again.
				c.requireAppend("", 1, "A", query)
				releaseFirst()
				require.EqualValues(t, 1, c.readLastSeq())
			})
		})
	}
}

func TestAnonymousAppendIsAcknowledgedWhenEachCommitIsSlow(t *testing.T) {
	for commitDuration, firstCode := range map[time.Duration]string{2500 * time.Millisecond: "", 3500 * time.Millisecond: "in_progress"} {
		t.Run(commitDuration.String(), func(t *testing.T) {
			runWithHTTPCluster(t, func(t *testing.T, c *httpCluster) {
				c.gateways["A"].commitDuration = commitDuration
				if firstCode != "" {
					c.requireAppend(firstCode, 0, "A", "")
				}
				c.requireAppend("", 1, "A", "")
				require.EqualValues(t, 1, c.readLastSeq())
			})
		})
	}
}

func TestPublishedAppendWhoseCommitOutlastsTheDeadlineIsInProgress(t *testing.T) {
	runWithHTTPCluster(t, func(t *testing.T, c *httpCluster) {
		c.gateways["G"].commitDuration, c.gateways["G"].timesOutEdits = timeouts.RequestDeadline, true
		c.requireAppend("in_progress", 0, "G", "")
		c.requireAppend("", 1, "F", "")
		require.EqualValues(t, 1, c.readLastSeq())
	})
}

func TestNewAnonymousAppendFollowsTheEditsThatWereAcknowledgedBeforeIt(t *testing.T) {
	runWithHTTPCluster(t, func(t *testing.T, c *httpCluster) {
		release := c.holdRequests("G", hasEdit)
		c.requireAppend("in_progress", 0, "G", "")
		release()
		// Another client appends twice, the second time with the body of the first client.
		c.requireAppend("", 2, "A", "client_id=other&client_seq=1")
		code, seq := c.sendWrite("A", http.MethodPost, "", largeEdit)
		require.Empty(t, code)
		var symptom error
		if seq < 2 {
			symptom = errors.New("the append got the seq of an edit that precedes its client's previous one")
		}
		knownbug.ExpectFailure(t, symptom)
	})
}

func TestNewPatchIsNotRefusedAfterItsDependencyWasAcknowledged(t *testing.T) {
	runWithHTTPCluster(t, func(t *testing.T, c *httpCluster) {
		replacement := encodeReplacement("new")
		c.requirePatch("", "A", unrelatedUpdate)
		release := c.holdRequests("G", isRead)
		c.requirePatch("in_progress", "G", replacement)
		c.requirePatch("missing_yjs_dependency", "A", replacement)
		release()
		c.requirePatch("", "A", baseUpdate)
		var symptom error
		if code, _ := c.sendWrite("G", http.MethodPatch, "", replacement); code == "missing_yjs_dependency" {
			symptom = errors.New("the request got the refusal of an earlier request's job")
		}
		knownbug.ExpectFailure(t, symptom)
	})
}

func TestAckOfASlowAnonymousAppendAnswersOneRequestInTheCluster(t *testing.T) {
	runWithHTTPCluster(t, func(t *testing.T, c *httpCluster) {
		release := c.holdRequests("G", hasEdit)
		c.requireAppend("in_progress", 0, "G", "")
		c.requireAppend("", 1, "A", "")
		release()
		// G still has the result of its job.
		c.requireAppend("", 2, "G", "")
		c.requireAppend("", 3, "F", "")
		require.EqualValues(t, 3, c.readLastSeq())
	})
}

func TestSlowAnonymousAppendIsFoundAfterARestartOfTheOwnerUntilItExpires(t *testing.T) {
	for expectedSeq, pause := range map[uint64]time.Duration{1: 0, 2: time.Minute} {
		t.Run(pause.String(), func(t *testing.T) {
			runWithHTTPCluster(t, func(_ *testing.T, c *httpCluster) {
				release := c.holdRequests("A", hasEdit)
				c.requireAppend("in_progress", 0, "A", "")
				release()
				c.restartNodes(c.getNode("A"))
				c.RunFor(pause)
				c.requireAppend("", expectedSeq, "G", "")
			})
		})
	}
}

func newAttemptCommand(command wire.AttemptCommand, clientID string) *wire.Request {
	attempt := &wire.RequestAttempt{Command: command, RequestHash: 1, LifetimeMs: time.Hour.Milliseconds()}
	return &wire.Request{Operation: &wire.Request_Append{Append: &wire.Append{ClientId: clientID, FirstClientSeq: 1, Attempt: attempt}}}
}

func TestPublicationOvertakesItsSlowEdit(t *testing.T) {
	s := newScript(t)
	s.writeAt("X")
	s.getNode("X").Uplink = &world.Uplink{BytesPerSecond: 256 << 10}
	s.submitRequest(s.getNode("X"), newLargeAppend(3<<20), func(*wire.Response) {})
	s.RunFor(1500 * time.Millisecond)
	response := s.Submit(s.getNode("X"), s.id, newAttemptCommand(wire.AttemptCommand_ATTEMPT_COMMAND_PUBLISH, "first"))
	require.Equal(t, "first", response.AttemptResult.GetClientId(), "%v", response.Error)
}

func TestAnonymousAppendIsStoredOnceIfItsOwnerFailsBeforeThePublicationCommits(t *testing.T) {
	for _, site := range []string{"F", "G"} {
		t.Run("repeated at "+site, func(t *testing.T) {
			runWithHTTPCluster(t, func(t *testing.T, c *httpCluster) {
				c.writeAt("A")
				c.runFor(time.Second)
				release := c.holdRequests("G", func(request *wire.Request) bool {
					if request.GetAppend().GetAttempt().GetCommand() == wire.AttemptCommand_ATTEMPT_COMMAND_PUBLISH {
						c.partitionSites("A", "BC")
					}
					return hasEdit(request)
				})
				c.requireAppend("in_progress", 0, "G", "")
				c.getNode("A").Crash()
				release() // The first attempt reaches the next owner.
				c.requireAppend("", 2, site, "")
				require.EqualValues(t, 2, c.Submit(c.getNode("G"), c.id, &wire.Request{Operation: &wire.Request_Read{Read: &wire.Read{}}}).Page.Seq)
			})
		})
	}
}

func TestAnonymousAppendContinuesAtTheNextOwner(t *testing.T) {
	runWithHTTPCluster(t, func(_ *testing.T, c *httpCluster) {
		c.writeAt("A")
		c.runFor(time.Second)
		c.holdRequests("G", func(request *wire.Request) bool {
			if hasEdit(request) && c.getNode("A").IsRunning() {
				c.getNode("A").Crash()
			}
			return false
		})
		c.requireAppend("", 2, "G", "")
	})
}

func TestAnonymousAppendIsFoundIfOnlyItsPublicationIsLost(t *testing.T) {
	s := newScript(t)
	s.writeAt("G")
	edit := newLargeAppend(100 << 10)
	require.Nil(t, s.Submit(s.getNode("A"), s.id, edit).Error)
	s.partitionSites("A", "BC")
	clientID := edit.GetAppend().ClientId
	published := s.Submit(s.getNode("A"), s.id, newAttemptCommand(wire.AttemptCommand_ATTEMPT_COMMAND_PUBLISH, clientID))
	require.Equal(t, clientID, published.AttemptResult.GetClientId())
	s.getNode("A").Crash()
	found := s.Submit(s.getNode("G"), s.id, newAttemptCommand(wire.AttemptCommand_ATTEMPT_COMMAND_FIND, "second"))
	require.Nil(t, found.Error)
	var symptom error
	if found.AttemptResult.GetClientId() != clientID {
		symptom = errors.New("the repetition would store its edit under another client ID")
	}
	knownbug.ExpectFailure(t, symptom)
}
