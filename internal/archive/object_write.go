package archive

import (
	"errors"
	"fmt"
	"time"

	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

var errUndecodable = errors.New("the response is not the stored object")

// writeObject blocks until store has the object of call. A call without a name is a probe.
func writeObject(store host.ObjectStore, clusterID uint64, call *wire.ArchiveCall, now time.Time) (response *wire.Response, storedBytes int) {
	var err error
	if call.Name == nil {
		err = probeStore(store, clusterID, now)
	} else if name, nameError := object.DescribeSegment(call.Name, call.Object.Entries); nameError != nil {
		return wire.NewFailure(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "%v", nameError), 0
	} else {
		storedBytes, err = putUnlessStored(store, object.FormatDocumentPrefix(clusterID, call.DocumentId)+object.FormatName(name), call.Object)
	}
	if err != nil {
		return wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "the archive cannot be written: %v", err), 0
	}
	return &wire.Response{}, storedBytes
}

// probeStore writes a new key each time, because a bucket with a retention lock refuses to replace or delete an object.
func probeStore(store host.ObjectStore, clusterID uint64, now time.Time) error {
	key := fmt.Sprintf("%sprobe.%x", object.FormatClusterPrefix(clusterID), now.UnixNano())
	if err := store.PutObject(key, nil); err != nil {
		return err
	}
	_ = store.DeleteObjects([]string{key}) // An empty object that remains is harmless.
	return nil
}

// putUnlessStored replaces no intact object. A repeated upload has the same content, and that of a stolen node must change
// neither the object nor its time.
func putUnlessStored(store host.ObjectStore, key string, content *wire.ArchiveObject) (storedBytes int, err error) {
	readError := checkStored(store, key)
	if !errors.Is(readError, host.ErrNoObject) && !errors.Is(readError, errUndecodable) {
		return 0, readError
	}
	data := object.Encode(key, content)
	if err = store.PutObject(key, data); err == nil && errors.Is(readError, errUndecodable) {
		// Either the object was damaged, or a server other than the bucket is answering.
		err = checkStored(store, key)
	}
	return len(data), err
}

func checkStored(store host.ObjectStore, key string) error {
	stored, err := store.GetObjects([]string{key})
	if err != nil {
		return err
	}
	if _, err := object.Decode(key, stored[0]); err != nil {
		return fmt.Errorf("%w %s: %w", errUndecodable, key, err)
	}
	return nil
}
