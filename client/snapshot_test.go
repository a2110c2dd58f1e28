package client_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/gateway"
)

// A repetition that required the latest edit would never succeed while the document is being edited.
func TestSlowCompactionFinishesDespiteALaterEdit(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, gateway.Config{}, "paris")
	appendEdit := func(clientSeq uint64) {
		edit := &wire.Append{ClientId: "writer", FirstClientSeq: clientSeq, Edits: [][]byte{yjstest.EncodeInsertion(int(clientSeq), 0, "text")}}
		cluster.Submit("notes", &wire.Request{Operation: &wire.Request_Append{Append: edit}}, func(*wire.Response) {})
	}
	appendEdit(1)
	cluster.AddFlags("notes", wire.FlagYjs)
	heldSnapshots := make(chan func(), 1)
	cluster.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetSnapshot().GetSeq() == 1 {
			heldSnapshots <- func() { done(execute()) }
		} else {
			done(execute())
		}
	})
	attemptCount := 0
	c, _ := cluster.newClient(client.Config{Token: func(context.Context, string) (string, error) {
		// The second in_progress is the first that has a seq.
		if attemptCount++; attemptCount == 3 {
			cluster.Run(receiveValue(t, heldSnapshots))
			appendEdit(2)
		}
		return "", nil
	}})
	require.NoError(t, c.CompactYjsDocument(newContext(t), "notes", false))
	page := cluster.ReadAll("notes")
	require.EqualValues(t, 1, page.Snapshot.GetSeq())
	require.Len(t, page.Edits, 1)
}
