package fabric_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/location"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/serving/service"
)

// writer is a session that skips the history.
type writer struct {
	recorder
	heads    []*wire.Page
	response *wire.Response
}

func (w *writer) HandleOpened(head *wire.Page, _ service.RouteStatistics) {
	w.heads = append(w.heads, head)
}

// openAmongWriters opens a writer at a gateway that has just had many, and appends edits unless that is nil.
func (p *requestPath) openAmongWriters(edits *wire.Append) *writer {
	opened := &writer{}
	p.router.Do(func() {
		options := service.OpenOptions{DocumentID: "other", ClientID: "writer", Editor: true, SkipHistory: true}
		for index := range 100 {
			options.DocumentID = fmt.Sprint("other-", index)
			getFabric(p.router).Service().Open(options, &recorder{}).Close()
		}
		options.DocumentID = documentID
		if opened.Session = getFabric(p.router).Service().Open(options, opened); edits != nil {
			opened.Append(edits, func(response *wire.Response) { opened.response = response })
		}
	})
	require.True(p.t, p.RunUntil(5*time.Second, func() bool { return len(opened.heads) > 0 }))
	return opened
}

// countSubscriptions counts the reads by which the router has subscribed to the document.
func (p *requestPath) countSubscriptions() *int {
	count := new(0)
	p.observeMessage = func(message *wire.Message) {
		if message.Key == location.DocumentKey(documentID) && message.GetRequest().GetRead().GetSubscribe() != nil {
			*count++
		}
	}
	return count
}

func TestWriterThatClosesAfterItsAckNeedsNoRead(t *testing.T) {
	p := newRequestPath(t)
	subscriptionCount := p.countSubscriptions()
	opened := p.openAmongWriters(newAppend(2, "second"))
	require.EqualValues(t, 1, opened.heads[0].Seq)
	require.Equal(t, opened.response.Acks[0].HistoryId, opened.heads[0].HistoryId)
	require.Nil(t, opened.response.Page)
	p.RunFor(50 * time.Millisecond)
	p.router.Do(opened.Close)
	p.RunFor(time.Second)
	require.Zero(t, *subscriptionCount)
}

func TestWriterThatStaysGetsEveryEditFromItsOwn(t *testing.T) {
	p := newRequestPath(t)
	opened := p.openAmongWriters(newAppend(2, "second"))
	p.appendEdits(0, 3, "before the subscription")
	p.RunFor(time.Second)
	p.appendEdits(0, 4, "after the subscription")
	p.RunFor(time.Second)
	require.Len(t, opened.heads, 1)
	require.Equal(t, []string{"second", "before the subscription", "after the subscription"}, opened.contents)
}

func TestWriterWithoutANewEditOpensAtTheLastSeq(t *testing.T) {
	for name, edits := range map[string]*wire.Append{"retry": newAppend(2, "second"), "gap": newAppend(9, "ninth"), "none": nil} {
		t.Run(name, func(t *testing.T) {
			p := newRequestPath(t)
			p.appendEdits(0, 2, "second")
			p.appendEdits(0, 3, "third")
			opened := p.openAmongWriters(edits)
			p.RunFor(time.Second)
			require.EqualValues(t, 3, opened.heads[0].Seq)
			require.Empty(t, opened.contents)
		})
	}
}

func TestBroadcastOfAWriterWaitsForItsSubscription(t *testing.T) {
	p := newRequestPath(t)
	var relayed []string
	p.observeMessage = func(message *wire.Message) {
		relayed = append(relayed, string(message.GetBroadcastRelay().GetBroadcast().GetData()))
	}
	opened := p.openAmongWriters(newAppend(2, "second"))
	p.router.Do(func() { opened.Broadcast(&wire.Broadcast{Data: []byte("hello")}) })
	require.True(t, p.RunUntil(2*farRTT, func() bool { return slices.Contains(relayed, "hello") }))
}

func TestWriterAmongManyReceivesABroadcastThatFollowsItsOpen(t *testing.T) {
	p := newRequestPath(t)
	sender := p.openSession(0, service.OpenOptions{ClientID: "sender"})
	opened := p.openAmongWriters(newAppend(2, "second"))
	sender.sendBroadcast("early")
	p.RunFor(2 * time.Second)
	sender.sendBroadcast("late")
	p.RunFor(time.Second)
	require.Contains(t, opened.broadcasts, "sender: late")
	var symptom error
	if !slices.Contains(opened.broadcasts, "sender: early") {
		symptom = fmt.Errorf("the session has received only %q", opened.broadcasts)
	}
	knownbug.ExpectFailure(t, symptom)
}
