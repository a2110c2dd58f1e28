package auth

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/security/pemfile"
)

// A key file is empty or missing after a revocation, and also during a non-atomic rewrite. Both periods
// start at the first reload that finds it so.
const (
	// In suspensionPeriod, the file's former keys are refused with a retryable error, which ends no client's session.
	suspensionPeriod = time.Minute
	// In lastKeyGracePeriod, a reload that would leave no key at all changes nothing. A node's third check is the first after it.
	lastKeyGracePeriod = 8 * time.Second
)

// ErrKeysMissing says that a key file does not exist, or that none has a key. A later Reload may change the keys in force
// even if the files stay as they are.
var ErrKeysMissing = errors.New("a node starts only if every key file exists and one has a key")

var errKeySuspended = protocol.NewError(protocol.CodeUnavailable, "the file of the key that signed the token is empty or missing")

// keyFile is the state of one of Config.KeyFiles.
type keyFile struct {
	// keys are from the last read that found any.
	keys []publicKey
	// emptiedAt is zero unless the file is empty or missing.
	emptiedAt time.Time
}

func (f keyFile) wasEmptiedWithin(period time.Duration) bool {
	return !f.emptiedAt.IsZero() && time.Since(f.emptiedAt) < period
}

// keySet is one version of the keys in force, with the grants that they have verified.
type keySet struct {
	keys   []publicKey
	files  []keyFile
	grants *lru.Cache[string, *Grant]
}

// Reload reads the key files again, and ends each watched grant whose key is gone. After an error
// other than ErrKeysMissing, the previous keys stay in force.
func (v *Verifier) Reload() error {
	if v == nil {
		return nil
	}
	grants, err := lru.New[string, *Grant](grantCacheSize)
	if err != nil {
		return err
	}
	previous := v.keySet.Load()
	next := &keySet{files: slices.Clone(previous.files), grants: grants}
	var emptyErr error
	for index, path := range v.config.KeyFiles {
		file := &next.files[index]
		switch keys, err := loadPublicKeys(path); {
		case err == nil:
			*file = keyFile{keys: keys}
			next.keys = append(next.keys, keys...)
		case errors.Is(err, pemfile.ErrEmpty), errors.Is(err, fs.ErrNotExist):
			emptyErr = errors.Join(emptyErr, err)
			if file.emptiedAt.IsZero() {
				file.emptiedAt = time.Now()
			}
		default:
			return err
		}
	}
	if len(next.keys) > 0 || !slices.ContainsFunc(next.files, func(file keyFile) bool { return file.wasEmptiedWithin(lastKeyGracePeriod) }) {
		v.keySet.Store(next)
		v.recheckWatches()
	} else {
		v.keySet.Store(&keySet{keys: previous.keys, files: next.files, grants: previous.grants})
	}
	if len(next.keys) == 0 || errors.Is(emptyErr, fs.ErrNotExist) {
		return fmt.Errorf("%w; %w", emptyErr, ErrKeysMissing)
	}
	return nil
}

// LacksKeys reports whether every key has been revoked, so that no token is valid.
func (v *Verifier) LacksKeys() bool {
	return v != nil && len(v.keySet.Load().keys) == 0
}

func (s *keySet) hasKey(key publicKey) bool {
	return slices.ContainsFunc(s.keys, func(other publicKey) bool { return other.Equal(key) })
}

// listSuspendedKeys returns the former keys of the files that were emptied within suspensionPeriod.
func (s *keySet) listSuspendedKeys() (keys []publicKey) {
	for _, file := range s.files {
		if file.wasEmptiedWithin(suspensionPeriod) {
			keys = append(keys, file.keys...)
		}
	}
	return keys
}
