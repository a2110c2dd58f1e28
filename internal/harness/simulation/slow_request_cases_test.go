package simulation

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/host/admission"
)

// slowRequestLog keeps the attributes of each line about a slow request.
type slowRequestLog struct{ lines []map[string]string }

var logAttributePattern = regexp.MustCompile(`(\w+)=("[^"]*"|\S+)`)

func (l *slowRequestLog) Write(line []byte) (int, error) {
	if strings.Contains(string(line), `msg="slow request"`) {
		attributes := map[string]string{}
		for _, match := range logAttributePattern.FindAllStringSubmatch(string(line), -1) {
			attributes[match[1]] = match[2]
		}
		l.lines = append(l.lines, attributes)
	}
	return len(line), nil
}

func newScriptWithSlowRequestLog(t *testing.T) (*script, *slowRequestLog) {
	log := &slowRequestLog{}
	s := newScript(t, func(config *clusterConfig) { config.trace = log })
	s.writeAt("X")
	s.runFor(2 * time.Second)
	log.lines = nil
	return s, log
}

func (s *script) delaySyncs(sites string, delay time.Duration) {
	for _, node := range s.getNodes(sites) {
		node.Disk.SetExtraDelay(delay)
	}
}

// submitTimedAppend appends two edits at site, which have reached the socket there before elapsed. A single edit would
// share the first commit of an election, which then counts as its own sync.
func (s *script) submitTimedAppend(site, clientID string, elapsed time.Duration, done func(*wire.Response)) {
	edits := &wire.Append{ClientId: clientID, FirstClientSeq: 1, Edits: [][]byte{[]byte(clientID + "/1"), []byte(clientID + "/2")}}
	request := &wire.Request{Operation: &wire.Request_Append{Append: edits}}
	request.SetElapsed(elapsed)
	testbed.ConnectTo(s.getNode(site)).Submit(s.id, request, done)
}

func TestSlowRequestIsLoggedWithItsStages(t *testing.T) {
	const delay = 450 * time.Millisecond
	for name, test := range map[string]struct {
		entrySite, route, longestStage string
		elapsed                        time.Duration
		injectFault                    func(*script)
	}{
		"disks":              {"X", "XA", "sync_ms", 0, func(s *script) { s.delaySyncs("ABC", delay) }},
		"disks at the owner": {"A", "A", "sync_ms", 100 * time.Millisecond, func(s *script) { s.delaySyncs("ABC", delay) }},
		"followers":          {"X", "XA", "replication_ms", 0, func(s *script) { s.delaySyncs("BC", delay) }},
		"socket":             {"X", "XA", "entry_queue_ms", time.Second, func(*script) {}},
		"closed document": {"A", "A", "election_ms", 0, func(s *script) {
			s.closeWithoutResumption()
			s.delaySyncs("ABC", delay/2)
		}},
		"paused owner": {"X", "XB", "routing_ms", 150 * time.Millisecond, func(s *script) {
			s.injected.addActiveFault(pauseFault.inject(s.injected, s.getNodes("A")))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s, log := newScriptWithSlowRequestLog(t)
			test.injectFault(s)
			var latency time.Duration
			receivedAt := s.Now() - test.elapsed
			s.submitTimedAppend(test.entrySite, "slow", test.elapsed, func(*wire.Response) { latency = s.Now() - receivedAt })
			s.runUntil(func() bool { return latency > 0 })
			require.Len(t, log.lines, 1)
			line := log.lines[0]
			var route []string
			for _, site := range strings.Split(test.route, "") {
				route = append(route, s.getNode(site).Self.Name)
			}
			require.Equal(t, []string{"append", s.id, strings.Join(route, ",")}, []string{line["operation"], line["document"], line["route"]})
			stageMs := map[string]int{}
			for key, value := range line {
				if strings.HasSuffix(key, "_ms") {
					stageMs[key], _ = strconv.Atoi(value)
				}
			}
			totalMs, sumMs := stageMs["total_ms"], 0
			delete(stageMs, "total_ms")
			for key, durationMs := range stageMs {
				sumMs += durationMs
				require.LessOrEqual(t, durationMs, stageMs[test.longestStage], "%s in %v", key, line)
			}
			require.InDelta(t, latency.Milliseconds(), totalMs, 2)
			require.Equal(t, totalMs, sumMs, line)
		})
	}
}

func TestSlowRequestLogIsRateLimited(t *testing.T) {
	s, log := newScriptWithSlowRequestLog(t)
	for index := range 20 {
		s.submitTimedAppend("A", "slow"+strconv.Itoa(index), 600*time.Millisecond, func(*wire.Response) {})
	}
	s.submitTimedAppend("A", "slower", 3*time.Second, func(*wire.Response) {})
	s.submitTimedAppend("A", "fast", 0, func(response *wire.Response) { require.Nil(t, response.Timing) })
	s.runFor(2 * time.Second)
	require.Len(t, log.lines, 2, "the slow requests must not hide the slower one")
	s.submitTimedAppend("A", "later", 600*time.Millisecond, func(*wire.Response) {})
	s.runFor(time.Second)
	require.Equal(t, "19", log.lines[2]["suppressed_count"])
}

func TestSlowRequestLogSeparatesTheShareWait(t *testing.T) {
	s, log := newScriptWithSlowRequestLog(t)
	request := wire.NewLocateRequest()
	request.ElapsedMs, request.ShareWaitMs = 900, 700
	testbed.ConnectTo(s.getNode("X")).Submit(s.id, request, func(*wire.Response) {})
	s.runUntil(func() bool { return len(log.lines) > 0 })
	require.Equal(t, []string{"700", "200"}, []string{log.lines[0]["share_queue_ms"], log.lines[0]["entry_queue_ms"]})
}

func TestSlowRequestLogHasTheShareWaitAtTheOwner(t *testing.T) {
	const tenant, backlogCount, cost = 7, 200, 4 * time.Millisecond
	s, log := newScriptWithSlowRequestLog(t)
	owner := s.getNode("A")
	owner.Do(func() {
		controller := getFabric(owner).Operations().Env.Admission
		for range backlogCount {
			controller.AwaitShare(tenant, admission.Edit, cost, func() { controller.ChargeShare(tenant, cost) })
		}
	})
	edits := &wire.Append{ClientId: "slow", FirstClientSeq: 1, Edits: [][]byte{[]byte("slow/1")}}
	request := &wire.Request{Tenant: tenant, ElapsedMs: 500, Operation: &wire.Request_Append{Append: edits}}
	testbed.ConnectTo(s.getNode("X")).Submit(s.id, request, func(*wire.Response) {})
	s.runUntil(func() bool { return len(log.lines) > 0 })
	shareWaitMs, err := strconv.Atoi(log.lines[0]["share_queue_ms"])
	require.NoError(t, err)
	require.Greater(t, shareWaitMs, backlogCount/2)
	require.Equal(t, "0", log.lines[0]["owner_queue_ms"])
}
