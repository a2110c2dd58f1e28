package client_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
)

// crowdFixture is a quiet client of Paris, whose next sites are London and Madrid. The clock is simulated.
type crowdFixture struct {
	client         *client.Client
	session        *client.Session
	primary, spare *scriptedConn
	dials          chan *scriptedConn
}

func newPong(nonce, spreadMs uint32) *protocol.ServerMessage {
	return &protocol.ServerMessage{Body: &protocol.ServerMessage_Pong{Pong: &protocol.Pong{Nonce: nonce, ReconnectSpreadMs: &spreadMs}}}
}

func startCrowdClient(t *testing.T, spreadMs uint32, hasStandby bool) *crowdFixture {
	f, config := &crowdFixture{}, client.Config{KeepaliveInterval: time.Hour}
	for _, name := range []string{"paris", "london", "madrid", "warsaw"} {
		config.Sites = append(config.Sites, client.Site{Name: name, URLs: []string{"http://" + name}})
	}
	f.client, f.dials = startScriptedClientWithConfig(t, config)
	f.primary = f.acceptDial("paris", hasStandby)
	f.session = openSession(t, f.client, "notes", client.SessionOptions{})
	messages := f.primary.takeMessages()
	sendFrame(f.primary, newOpened(messages[slices.IndexFunc(messages, isOpen)].Id, 0), newPong(1, spreadMs))
	sendFrame(f.primary, newPong((<-f.primary.received).GetPing().GetNonce(), spreadMs))
	if hasStandby {
		f.spare = f.acceptDial("london", true)
		require.NotNil(t, f.spare.takeOnlyMessage(t).GetStandby())
	}
	return f
}

// waitForDial refuses the dials of other sites.
func (f *crowdFixture) waitForDial(site string) *scriptedConn {
	conn := <-f.dials
	for ; conn.address != site+":80"; conn = <-f.dials {
		conn.Close()
	}
	return conn
}

func (f *crowdFixture) acceptDial(site string, acceptsStandby bool) *scriptedConn {
	conn, hello := f.waitForDial(site), newHello(site)
	if acceptsStandby {
		hello.GetHello().AcceptsStandby = new(true)
	}
	sendFrame(conn, hello)
	return conn
}

func isOpen(message *protocol.ClientMessage) bool { return message.GetOpen() != nil }

func TestQuietClientOfACrowdedNodeTakesItsStandbyAfterTheTypists(t *testing.T) {
	const editDelay = 500 * time.Millisecond
	for name, test := range map[string]struct {
		spreadMs           uint32
		isClosed, hasEdit  bool
		minDelay, maxDelay time.Duration
	}{
		"crash":                {crowdSpreadMs, true, false, time.Second, 8 * time.Second},
		"pause":                {crowdSpreadMs, false, false, time.Second, 8100 * time.Millisecond},
		"crash, then an edit":  {crowdSpreadMs, true, true, editDelay, editDelay},
		"pause, then an edit":  {crowdSpreadMs, false, true, editDelay, editDelay},
		"crash without crowds": {4000, true, false, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startCrowdClient(t, test.spreadMs, true)
				if test.isClosed {
					f.primary.Close()
				}
				warnedAt := time.Now()
				sendFrame(f.spare, &protocol.ServerMessage{Body: &protocol.ServerMessage_StandbyWarning{StandbyWarning: protocol.StandbyWarning_STANDBY_WARNING_FAILED}})
				if test.hasEdit {
					time.AfterFunc(editDelay, func() { _, _ = f.session.Submit([]byte("x")) })
				}
				require.NotNil(t, (<-f.spare.received).GetStandby(), "the client takes over without asking again")
				require.WithinRange(t, time.Now(), warnedAt.Add(test.minDelay), warnedAt.Add(test.maxDelay))
				require.True(t, slices.ContainsFunc(f.spare.takeMessages(), isOpen))
				require.Empty(t, f.dials)
			})
		})
	}
}

func TestReconnectDelayGrowsWithTheAgeOfTheLastEdit(t *testing.T) {
	for age, maxDelay := range map[time.Duration]time.Duration{0: 0, time.Second: 800 * time.Millisecond, 9 * time.Second: 7200 * time.Millisecond, time.Minute: 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := startCrowdClient(t, crowdSpreadMs, false)
			f.client.ReportEdit()
			time.Sleep(age)
			f.primary.Close()
			lostAt := time.Now()
			<-f.dials
			require.WithinRange(t, time.Now(), lostAt.Add(maxDelay/8), lostAt.Add(maxDelay))
		})
	}
}

func TestOnlyATypistOfACrowdedNodeHedgesASlowDial(t *testing.T) {
	for hasEdit, expectedDelay := range map[bool]time.Duration{false: time.Second, true: 200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			f := startCrowdClient(t, crowdSpreadMs, false)
			f.primary.Close()
			f.waitForDial("london")
			dialedAt := time.Now()
			if hasEdit {
				_, _ = f.session.Submit([]byte("x"))
			}
			if hasEdit {
				f.waitForDial("madrid")
			} else {
				require.Equal(t, "madrid:80", (<-f.dials).address, "a quiet client does not repeat the dial of its own site")
			}
			require.Equal(t, expectedDelay, time.Since(dialedAt))
		})
	}
}

// The other clients of the process have more handshakes in progress than its budget allows.
func TestTypistHedgesAheadOfTheQuietClientsOfItsProcess(t *testing.T) {
	for _, isClosed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			f := startCrowdClient(t, crowdSpreadMs, false)
			for range 300 {
				startScriptedClient(t)
			}
			time.Sleep(time.Second)
			_, _ = f.session.Submit([]byte("x"))
			if isClosed {
				f.primary.Close()
			}
			editedAt := time.Now()
			f.waitForDial("london")
			f.waitForDial("madrid")
			require.Equal(t, isClosed, time.Since(editedAt) < time.Second, "a mere silence stays within the budget")
		})
	}
}

func TestDisplacedCrowdFirstDialsOnlyItsNearestSite(t *testing.T) {
	for _, laterSite := range []string{"london", "warsaw"} {
		synctest.Test(t, func(t *testing.T) {
			f := startCrowdClient(t, crowdSpreadMs, false)
			f.primary.Close()
			lostAt := time.Now()
			go answerPings(t.Context(), f.acceptDial("madrid", true))
			f.waitForDial(laterSite)
			require.WithinRange(t, time.Now(), lostAt.Add(45*time.Second), lostAt.Add(2*time.Minute), laterSite)
		})
	}
}

func TestClientRarelyAsksFullSitesForAStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dials := startScriptedClient(t)
		f := &crowdFixture{dials: dials}
		go answerPings(t.Context(), f.acceptDial("paris", true))
		openSession(t, c, "notes", client.SessionOptions{})
		f.acceptDial("london", false)
		refusedAt := time.Now()
		f.acceptDial("london", false)
		require.Less(t, time.Since(refusedAt), 20*time.Second)
		f.waitForDial("london")
		require.Greater(t, time.Since(refusedAt), 5*time.Minute)
	})
}
