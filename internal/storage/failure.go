package storage

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
)

var (
	// ErrDiskFull is wrapped by a failure that ends when space is freed.
	ErrDiskFull error = syscall.ENOSPC
	// ErrCorrupt is wrapped by damage that the store cannot confine to some replicas.
	ErrCorrupt = errors.New("corrupt data")
)

// failureHandler reports the store's first failure and never returns. After a failed write or sync
// the state of the files is unknown, so no caller may continue.
type failureHandler func(error)

func (fail failureHandler) check(err error) {
	if err != nil {
		fail(err)
	}
}

func newFailureHandler(config Config) failureHandler {
	var once sync.Once
	return func(err error) {
		once.Do(func() {
			failure := describeFailure(config.Directory, err)
			if errors.Is(failure, ErrCorrupt) {
				failure = errors.Join(failure, markCorrupt(config.FS, config.Directory, err))
			}
			config.OnFailure(failure)
		})
		select {}
	}
}

func newMetadataError(cause *blockError) error {
	return fmt.Errorf("%w: the node's own metadata may be in the %w", ErrCorrupt, cause)
}

// corruptionRemedy destroys nothing, even if an operator follows it on every node at once.
const corruptionRemedy = "do not delete or empty the directory, because it may hold the last copy of a document: rename it, start " +
	"the node with an empty data_dir, and keep the renamed directory until `bivane status` shows no unavailable or under-replicated document"

// describeFailure adds the directory and the operator's remedy to err.
func describeFailure(directory string, err error) error {
	switch {
	case errors.Is(err, ErrCorrupt):
		return fmt.Errorf("data directory %s: %w; %s", directory, err, corruptionRemedy)
	case errors.Is(err, syscall.EIO):
		return fmt.Errorf("data directory %s: %w; check the disk, and start the node again", directory, err)
	default:
		return fmt.Errorf("data directory %s: %w", directory, err)
	}
}
