package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"sync"
	"time"
)

// Recorder collects the events of concurrent clients on one clock.
type Recorder struct {
	origin time.Time
	mutex  sync.Mutex
	events []*Event
}

// NewRecorder starts the clock.
func NewRecorder() *Recorder { return &Recorder{origin: time.Now()} }

// GetTime reads the clock.
func (r *Recorder) GetTime() time.Duration { return time.Since(r.origin) }

// RecordEvent stores a copy of event with digests instead of data. End defaults to now, and Start to End.
func (r *Recorder) RecordEvent(event Event) {
	event.End = cmp.Or(event.End, r.GetTime())
	event.Cursor = ""
	event.Start = cmp.Or(event.Start, event.End)
	event.WallTime = r.origin.Add(event.End).UTC().Truncate(time.Millisecond)
	if event.Snapshot != nil {
		event.Snapshot = new(replaceData(*event.Snapshot))
	}
	if edits := event.Edits; edits != nil {
		event.Edits = make([]Edit, len(edits))
		for index, edit := range edits {
			event.Edits[index] = replaceData(edit)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.events = append(r.events, &event)
}

func replaceData(edit Edit) Edit {
	edit.Data, edit.Digest = nil, ComputeDigest(edit.Data)
	return edit
}

// GetEvents returns the events recorded so far.
func (r *Recorder) GetEvents() []*Event {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.events
}

// WriteFile saves events as JSON lines.
func WriteFile(path string, events []*Event) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	for _, event := range events {
		if err = encoder.Encode(event); err != nil {
			break
		}
	}
	return errors.Join(err, writer.Flush(), file.Close())
}

// ReadFile loads what WriteFile saved.
func ReadFile(path string) ([]*Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []*Event
	for decoder := json.NewDecoder(file); decoder.More(); {
		event := &Event{}
		if err := decoder.Decode(event); err != nil {
			return nil, err
		}
		events = append(events, event)
	}
	return events, nil
}
