package replication

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

var secret = []byte("secret")

// erasureRecorder tracks the keys at which a store's files may still hold secret.
type erasureRecorder struct {
	host.Store
	keys []string
}

func (r *erasureRecorder) Set(key, value []byte) {
	r.Store.Set(key, value)
	if bytes.Contains(value, secret) {
		r.keys = append(r.keys, string(key))
	}
}

func (r *erasureRecorder) EraseRange(start, end []byte) {
	r.Store.EraseRange(start, end)
	r.keys = slices.DeleteFunc(r.keys, func(key string) bool { return string(start) <= key && key < string(end) })
}

func (f fixture) importSecret() *Import {
	started := f.engine.NewImport(f.key)
	_ = started.WriteChunk(&wire.Chunk{Pairs: []*wire.KeyValue{{Key: []byte{valueSection}, Value: secret}}}) // The chunk is valid.
	return started
}

func (f fixture) deleteDocument() {
	record := f.Record().CloneVT()
	record.Configuration.Deleted = true
	f.engine.HandleRemoval(f.key, record)
}

func TestDeletionErasesEveryCopy(t *testing.T) {
	for name, runCase := range map[string]func(*testing.T, fixture){
		"replaced by a transfer": func(t *testing.T, f fixture) {
			require.NoError(t, f.importSecret().Install(f.endpoints.findByID(2).peer, &wire.TransferHeader{
				Record: f.Record(), ReplicaId: f.ID(), SenderId: 2, Term: 5, AppliedTerm: 5, AppliedIndex: 9, TruncatedTerm: 5, TruncatedIndex: 9,
			}))
			f.deleteDocument()
		},
		"transfer discarded before the deletion": func(_ *testing.T, f fixture) {
			f.importSecret().Discard()
			f.deleteDocument()
		},
		"transfer discarded after the deletion": func(_ *testing.T, f fixture) {
			started := f.importSecret()
			f.deleteDocument()
			started.Discard()
		},
		"transfer interrupted by a restart": func(_ *testing.T, f fixture) {
			f.importSecret()
			f.engine.discardIncompleteTransfers()
			f.deleteDocument()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newOwnerFixture(t)
			recorder := &erasureRecorder{Store: f.engine.env.Disk.Store}
			f.engine.env.Disk.Store = recorder
			f.Propose(secret)
			require.NotEmpty(t, recorder.keys)
			runCase(t, f)
			require.Empty(t, recorder.keys)
		})
	}
}
