package world

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/bivane/fabric/internal/host"
)

const objectStoreDelay = 20 * time.Millisecond

var errObjectStoreFault = errors.New("the simulated object store has failed")

// ObjectFaults are the probabilities with which a call to the object store goes wrong.
type ObjectFaults struct {
	// A lost call has no effect. An unconfirmed write has its effect and fails, so that it is repeated.
	Lost, Unconfirmed float64
	// A slow call starts after between MinDelay and MaxDelay, which may exceed its caller's timeout.
	Slow               float64
	MinDelay, MaxDelay time.Duration
	// IsLocked, unless it is nil, selects the keys whose objects cannot be replaced or deleted.
	IsLocked func(key string) bool
	// FallbackPage, unless it is nil, is the result of each read, while each write succeeds without an effect.
	FallbackPage []byte
	// HidesKeys makes each listing empty.
	HidesKeys bool
}

// ObjectStore implements host.ObjectStore in memory.
type ObjectStore struct {
	// Faults may be changed at any time.
	Faults ObjectFaults
	// ReadCount counts the objects that have been read.
	ReadCount int

	objects btree.Map[string, storedObject]
	world   *World
	random  *rand.Rand
}

type storedObject struct {
	data     []byte
	storedAt time.Time
}

// NewObjectStore returns an empty store without faults, which has the world's calendar time.
func (w *World) NewObjectStore(seed uint64) *ObjectStore {
	return &ObjectStore{world: w, random: rand.New(rand.NewPCG(seed, 2))}
}

func (s *ObjectStore) drawDelay() time.Duration {
	if s.drawFault(s.Faults.Slow) != nil {
		return s.Faults.MinDelay + time.Duration(s.random.Int64N(int64(s.Faults.MaxDelay-s.Faults.MinDelay)+1))
	}
	return objectStoreDelay
}

func (s *ObjectStore) drawFault(probability float64) error {
	if probability > 0 && s.random.Float64() < probability {
		return errObjectStoreFault
	}
	return nil
}

// checkChange returns the fault of a write or a deletion of key.
func (s *ObjectStore) checkChange(key string) error {
	if _, exists := s.objects.Get(key); exists && s.Faults.IsLocked != nil && s.Faults.IsLocked(key) {
		return errObjectStoreFault
	}
	return s.drawFault(s.Faults.Lost)
}

// ListKeys returns every key, whatever the faults.
func (s *ObjectStore) ListKeys() []string { return s.objects.Keys() }

// PutObject implements host.ObjectStore.
func (s *ObjectStore) PutObject(key string, data []byte) error {
	if err := s.checkChange(key); err != nil || s.Faults.FallbackPage != nil {
		return err
	}
	s.objects.Set(key, storedObject{data, calendarStart.Add(s.world.now)})
	return s.drawFault(s.Faults.Unconfirmed)
}

// GetObjects implements host.ObjectStore.
func (s *ObjectStore) GetObjects(keys []string) (objects [][]byte, err error) {
	for _, key := range keys {
		stored, found := s.objects.Get(key)
		if s.Faults.FallbackPage != nil {
			stored.data = s.Faults.FallbackPage
		} else if !found {
			return nil, fmt.Errorf("%w: %s", host.ErrNoObject, key)
		}
		s.ReadCount++
		objects = append(objects, stored.data)
	}
	return objects, s.drawFault(s.Faults.Lost)
}

// ScanKeys implements host.ObjectStore.
func (s *ObjectStore) ScanKeys(prefix, afterKey string, visit func(string, host.StoredAtFunc) bool) error {
	if err := s.drawFault(s.Faults.Lost); err != nil || s.Faults.HidesKeys {
		return err
	}
	s.objects.Ascend(max(prefix, afterKey+"\x00"), func(key string, stored storedObject) bool {
		return strings.HasPrefix(key, prefix) && visit(key, func() time.Time { return stored.storedAt })
	})
	return nil
}

// DeleteObjects implements host.ObjectStore. It may fail after any of the keys.
func (s *ObjectStore) DeleteObjects(keys []string) error {
	for _, key := range keys {
		if err := s.checkChange(key); err != nil {
			return err
		}
		s.objects.Delete(key)
	}
	return s.drawFault(s.Faults.Unconfirmed)
}
