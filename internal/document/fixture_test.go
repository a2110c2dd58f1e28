package document_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/document/documenttest"
	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/serving/service"
)

const (
	codeOK                = wire.ErrorCode_ERROR_CODE_UNSPECIFIED
	codeMissingDependency = wire.ErrorCode_ERROR_CODE_MISSING_YJS_DEPENDENCY
	codeTooLarge          = wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE
)

var (
	encodeInsertion      = yjstest.EncodeInsertion
	encodeInsertionAfter = yjstest.EncodeInsertionAfter
)

// encodeReplacement is encodeInsertion with the deletion of the first character of Yjs client 1.
func encodeReplacement(client, clock int, text string) []byte {
	return yjstest.JoinReplacement(encodeInsertion(client, clock, text), yjstest.EncodeDeletion(1, 0, 1))
}

type fixture struct {
	*documenttest.Group
	t testing.TB
	// flags are those of newAppend.
	flags       uint32
	clientCount int
}

func newUnfinalizedFixture(t testing.TB) *fixture {
	return &fixture{Group: documenttest.NewGroup(), t: t, flags: wire.FlagYjs}
}

func newFixture(t testing.TB) *fixture {
	f := newUnfinalizedFixture(t)
	f.Env.ClusterVersion.Finalize()
	return f
}

// newAppend returns the first append of a new client.
func (f *fixture) newAppend(edits ...[]byte) *wire.Append {
	f.clientCount++
	return &wire.Append{ClientId: fmt.Sprint("client", f.clientCount), FirstClientSeq: 1, Edits: edits, Flags: f.flags}
}

func (f *fixture) requireAppend(expected wire.ErrorCode, edits ...[]byte) {
	f.t.Helper()
	failure := f.Append(f.newAppend(edits...)).Error
	require.Equal(f.t, expected, failure.GetCode(), failure.GetMessage())
}

func (f *fixture) requireSnapshot(data []byte) {
	f.t.Helper()
	require.Nil(f.t, f.WriteSnapshot(&wire.Snapshot{Seq: f.Split.Seq(), Data: data}).Error)
}

func (f *fixture) requireParked(subject string, update []byte) {
	f.t.Helper()
	response := f.Append(service.NewParkingAppend(subject, update, nil))
	require.Nil(f.t, response.Error)
	require.True(f.t, response.IsParked)
	require.Empty(f.t, response.Acks)
}

func (f *fixture) restoreParts(parts ...*wire.DocumentPart) (failure *wire.Error) {
	for index := 0; index < len(parts) && failure == nil; index++ {
		request := &wire.Restore{RestoreId: 1, PartIndex: uint32(index), PartCount: uint32(len(parts)), Part: parts[index]}
		failure = f.Submit(func(split *document.Split, reply func(*wire.Response)) { split.Restore(request, reply) }).Error
	}
	return failure
}

func (f *fixture) listData(after uint64) (data [][]byte) {
	for _, edit := range f.ListEdits(after) {
		data = append(data, edit.Data)
	}
	return data
}

func (f *fixture) listCommands() (commands []*wire.DocumentCommand) {
	for _, entry := range f.ListEntries() {
		commands = append(commands, disk.Decode[wire.DocumentCommand](entry.Data))
	}
	return commands
}

func listKeystrokes(client, firstClock, count int) (updates [][]byte) {
	for offset := range count {
		updates = append(updates, encodeInsertion(client, firstClock+offset, "x"))
	}
	return updates
}
