package checker_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/checker"
)

func TestYjsHistoryReportsEachKindOfWrongContent(t *testing.T) {
	const client = 1 << 30
	type updates = [][]byte
	for name, test := range map[string]struct {
		change   func(updates) updates
		expected []checker.Kind
	}{
		"reordered": {func(u updates) updates { return updates{u[2], u[0], u[1], u[0]} }, nil},
		"compacted": {func(u updates) updates {
			var document yjs.Document
			document.Apply(yjs.ParseValidUpdate(yjs.MergeValidUpdates(u)))
			return updates{document.EncodeDifference(nil)}
		}, nil},
		"gap":            {func(u updates) updates { return updates{u[0], u[2]} }, []checker.Kind{checker.LostEdit}},
		"lost deletion":  {func(u updates) updates { return updates{u[0], yjstest.EncodeInsertion(client, 3, "two"), u[2]} }, []checker.Kind{checker.LostEdit}},
		"other text":     {func(u updates) updates { return append(u, bytes.ReplaceAll(u[1], []byte("two"), []byte("owt"))) }, []checker.Kind{checker.PhantomEdit}},
		"other deletion": {func(u updates) updates { return append(u, yjstest.EncodeDeletion(client, 1, 2)) }, []checker.Kind{checker.PhantomEdit}},
		"other client":   {func(u updates) updates { return append(u, yjstest.EncodeInsertion(7, 0, "x")) }, []checker.Kind{checker.PhantomEdit}},
		"truncated":      {func(u updates) updates { return append(u, u[2][:9]) }, []checker.Kind{checker.PhantomEdit}},
	} {
		t.Run(name, func(t *testing.T) {
			var kinds []checker.Kind
			report := func(violation checker.Violation) { kinds = append(kinds, violation.Kind) }
			history := (&checker.Checker{Report: report}).NewDocument("notes").NewYjsDocument()
			writer, subscriber, idle := history.AddWriter(), history.BeginRead("subscriber"), history.BeginRead("idle")
			var submitted updates
			for _, text := range []string{"one", "two", "three"} {
				submitted = append(submitted, writer.RecordSubmit([]byte(text), text == "two"))
				subscriber.RecordUpdate(submitted[len(submitted)-1], nil)
			}
			subscriber.FinishSubscription()
			idle.FinishRead()
			final := history.BeginFinalRead("final")
			for _, update := range test.change(submitted) {
				final.RecordUpdate(update, nil)
			}
			final.FinishRead()
			require.Equal(t, test.expected, kinds)

			kinds = nil
			idle.FinishSubscription()
			history.BeginRead("late").FinishRead()
			require.Equal(t, []checker.Kind{checker.MissedDelivery, checker.StaleRead}, kinds)
		})
	}
}
