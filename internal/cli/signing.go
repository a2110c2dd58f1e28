package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"sync"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/network/signing"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/security/pki"
)

const (
	// maxSigningRounds bounds the repetitions of a command whose entries change while they are being signed.
	maxSigningRounds = 5
	// maxOrderVersion leaves room for the orders that follow one.
	maxOrderVersion = math.MaxUint64 / 4
)

// operatorKey signs the entries that a node asks for. It reads its files only then, because an emulated node asks for none.
type operatorKey struct {
	directory     string
	loadAuthority func() (*pki.Authority, error)
}

func addOperatorKeyFlag(command *cobra.Command) *operatorKey {
	key := &operatorKey{}
	key.loadAuthority = sync.OnceValues(func() (*pki.Authority, error) { return pki.LoadAuthority(key.directory) })
	command.Flags().StringVar(&key.directory, "ca-dir", cmp.Or(os.Getenv("BIVANE_CA_DIR"), defaultCertificateDirectory),
		"directory with ca.crt and ca.key, which signs the command (BIVANE_CA_DIR)")
	return key
}

// signEntry signs an entry that the caller has compared with the operator's command.
func (k *operatorKey) signEntry(clusterID uint64, entry *wire.ClusterEntry) (*wire.ClusterEntry, error) {
	authority, err := k.loadAuthority()
	if err != nil {
		return nil, fmt.Errorf("this command needs the key of the cluster's authority, so run it on the machine that has ca.key, or set --ca-dir: %w", err)
	}
	if signing.IsOrder(entry) && max(entry.Version, entry.Signature.GetRevision()) > maxOrderVersion {
		return nil, newUnexpectedEntryError(entry)
	}
	return signing.SignEntry(clusterID, entry, authority.Sign), nil
}

func newUnexpectedEntryError(entry *wire.ClusterEntry) error {
	return fmt.Errorf("the node at --admin-url has asked for a signature on %.100q, version %d, which this command does not write: do not trust that node",
		entry.GetKey(), entry.GetVersion())
}

// signedCall is a command of the admin port that may need signatures.
type signedCall struct {
	path string
	// body is a pointer, and contains approval.
	body     any
	approval *admin.Approval
	// isExpected selects the entries that the command may sign. A stolen node would otherwise choose them.
	isExpected func(*wire.ClusterEntry) bool
}

// expectEntry returns the isExpected of a command that writes one entry.
func expectEntry(key, value string) func(*wire.ClusterEntry) bool {
	return func(entry *wire.ClusterEntry) bool { return entry.Key == key && string(entry.Value) == value }
}

// sendCommand sends call, and again with the signatures that the node asks for.
func (k *operatorKey) sendCommand(ctx context.Context, client admin.Client, call signedCall, result any) error {
	for round := 0; ; round++ {
		err := callAdmin(ctx, client, http.MethodPost, call.path, call.body, result)
		refusal, isRefusal := errors.AsType[*admin.Error](err)
		if !isRefusal || refusal.Code != admin.CodeSignatureRequired {
			return err
		} else if round == maxSigningRounds {
			return errors.New("the cluster state keeps changing while it is being signed: repeat the command")
		}
		call.approval.SignedEntries = nil
		for _, entry := range refusal.UnsignedEntries {
			if entry == nil || !call.isExpected(entry) {
				return newUnexpectedEntryError(entry)
			}
			signed, err := k.signEntry(refusal.ClusterID, entry)
			if err != nil {
				return err
			}
			call.approval.SignedEntries = append(call.approval.SignedEntries, signed)
		}
	}
}

// endorseState sends a command that signs the node's whole cluster state. It prints the orders in that, because only the operator knows which are genuine.
func (k *operatorKey) endorseState(command *cobra.Command, client admin.Client, path string, result any) error {
	approval := &admin.Approval{}
	err := k.sendCommand(command.Context(), client, signedCall{path, approval, approval, func(*wire.ClusterEntry) bool { return true }}, result)
	for _, entry := range approval.SignedEntries {
		if signing.IsOrder(entry) {
			command.PrintErrf("Signed %q.\n", entry.Key)
		}
	}
	return err
}
