package document

import (
	"slices"
	"time"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/serving/service"
)

// A y-websocket client gets no ack, and may leave while one of its updates lacks a dependency. The document parks that
// update among its values, where no reader sees it, until any edit supplies the dependency.
//
// The owner then orders it like an append of its author, and the same log entry removes it. So it is always either
// parked or an edit. No state says that a release is due: every owner derives that from its yjsIndex before it serves a request.

// maxParkedEntryCount bounds the footprints of a document's parked updates, and so the time that a check of them takes.
const maxParkedEntryCount = 1 << 16

// A check of the parked updates pauses for selectionPause once it has visited maxSelectionVisitCount runs, which takes milliseconds.
const maxSelectionVisitCount, selectionPause = 1 << 14, 20 * time.Millisecond

// parkedUpdates is the owner's view of the parked updates, at the end of its pipeline.
type parkedUpdates struct {
	index *yjsIndex
	// footprints has an entry for each of updates.
	updates    []*wire.ParkedUpdate
	footprints []*yjs.Footprint
	// awaited is nil if a check is due. Otherwise no update can be released before an element of one of these clients, or a snapshot, arrives.
	awaited yjs.ClientSet
	// selection is the check in progress, or nil. isSelectionStale is set if the frontier or the updates have grown since its start.
	selection        *yjs.Selection
	isSelectionStale bool
}

func (u *parkedUpdates) load(index *yjsIndex) {
	u.index = index
	for _, update := range index.split.listParkedUpdates() {
		footprint, _ := parseParkedUpdate(update) // It was checked before it was parked or restored.
		u.updates, u.footprints = append(u.updates, update), append(u.footprints, footprint)
	}
}

// listParkedUpdates returns the applied ones.
func (s *Split) listParkedUpdates() (updates []*wire.ParkedUpdate) {
	if s.state.ParkedBytes > 0 {
		s.values.Scan(parkedPrefix, parkedPrefix+"\xff", func(_, value []byte) bool {
			updates = append(updates, disk.Decode[wire.ParkedUpdate](value))
			return true
		})
	}
	return updates
}

func parseParkedUpdate(update *wire.ParkedUpdate) (*yjs.Footprint, error) {
	footprint, err := yjs.ParseFootprint(update.Data)
	if err != nil {
		return nil, err
	}
	return footprint, requireVector(footprint, update.RequiredStateVector)
}

func requireVector(footprint *yjs.Footprint, encodedVector []byte) error {
	if len(encodedVector) == 0 {
		return nil
	}
	vector, err := yjs.ParseStateVector(encodedVector)
	footprint.RequireVector(vector)
	return err
}

func (u *parkedUpdates) isCheckDue() bool { return len(u.updates) > 0 && u.awaited == nil }

func (u *parkedUpdates) hasUpdate(clientID string) bool {
	return slices.ContainsFunc(u.updates, func(update *wire.ParkedUpdate) bool { return update.ClientId == clientID })
}

// ReleaseParked orders the parked updates whose dependencies the document has, now or after some turns. It precedes
// every request, so that an owner makes up for a release that its predecessor has missed.
func (s *Split) ReleaseParked() {
	if s.state.ParkedBytes == 0 && (s.pipeline == nil || s.pipeline.state.ParkedBytes == 0) {
		return
	}
	// A node may apply a parked update before it learns of the finalization that allowed it.
	if !s.env.ClusterVersion.IsFinalized() || s.checkRestored() != nil {
		return
	}
	if x := s.getIndex(); !x.isSettled() && !x.timer.IsPending() {
		x.settle()
	}
}

// checkParking returns the footprint of the update of a parking append if that lacks a dependency, and otherwise nil.
func (p *pipeline) checkParking(arrival arrivedAppend) (*yjs.Footprint, *wire.Error) {
	if err := p.split.env.ClusterVersion.CheckFeature("parking a Yjs update"); err != nil {
		return nil, wire.NewError(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "%v", err)
	}
	parsed, err := arrival.getFootprint(arrival.request.Edits[0])
	if err != nil {
		return nil, wire.NewError(wire.ErrorCode_ERROR_CODE_INVALID_YJS_UPDATE, "the edit is an %v", err)
	}
	footprint := new(*parsed) // A staged edit is checked more than once.
	if err := requireVector(footprint, arrival.request.Parking.RequiredStateVector); err != nil {
		return nil, wire.NewError(wire.ErrorCode_ERROR_CODE_INVALID_REQUEST, "required_state_vector is an %v", err)
	}
	switch hasDependencies, isKnown := p.split.getIndex().decide(footprint, (*yjs.Frontier).HasDependencies); {
	case !isKnown:
		return nil, errIndexBehind
	case hasDependencies:
		return nil, nil
	default:
		return footprint, nil
	}
}

// parkAppend takes the first attempt of a parking append that has no edit yet. Without either result, it is an ordinary append.
func (p *pipeline) parkAppend(arrival arrivedAppend) (isParked bool, failure *wire.Error) {
	request := arrival.request
	if p.state.ParkedBytes > 0 && p.split.env.ClusterVersion.IsFinalized() && p.split.getIndex().parking.hasUpdate(request.ClientId) {
		return true, nil
	}
	if failure := p.checkEdit(request.Edits[0], request); failure != nil {
		return false, failure
	}
	footprint, failure := p.checkParking(arrival)
	if footprint == nil {
		return false, failure
	}
	update := &wire.ParkedUpdate{
		ClientId: request.ClientId, Subject: request.Subject, Data: request.Edits[0], RequiredStateVector: request.Parking.RequiredStateVector,
	}
	u := &p.index.parking
	if failure := u.checkLimits(update, footprint); failure != nil {
		return false, failure
	}
	command := p.reserveBatch(update.SizeVT() + editOverheadBytes)
	p.addFlags(command, getAddedFlags(request.Flags, p.state.Flags, p.state.Seq == 0))
	p.addParkedUpdate(command, update)
	u.updates, u.footprints, u.awaited = append(u.updates, update), append(u.footprints, footprint), nil
	u.isSelectionStale = true
	u.releaseComplete()
	return true, nil
}

func (u *parkedUpdates) checkLimits(update *wire.ParkedUpdate, footprint *yjs.Footprint) *wire.Error {
	state, entryCount := u.index.split.pipeline.state, footprint.CountEntries()
	for _, parked := range u.footprints {
		entryCount += parked.CountEntries()
	}
	parkedBytes := state.ParkedBytes + uint64(update.SizeVT())
	if parkedBytes > service.MaxParkedBytes || len(u.updates) >= service.MaxParkedCount || entryCount > maxParkedEntryCount {
		return wire.NewError(wire.ErrorCode_ERROR_CODE_DOCUMENT_TOO_LARGE,
			"the document would have %d parked updates with %d bytes and %d ID ranges, and the limits are %d, %d (4 MiB) and %d",
			len(u.updates)+1, parkedBytes, entryCount, service.MaxParkedCount, service.MaxParkedBytes, maxParkedEntryCount)
	}
	if contentBytes := getContentBytes(state) + parkedBytes; contentBytes > service.MaxDocumentBytes {
		return newSizeError(contentBytes)
	}
	return nil
}

// releaseComplete requires a current index. An update that does not fit the document waits for the next snapshot.
// If a check is still due afterwards, the index's timer continues it.
func (u *parkedUpdates) releaseComplete() {
	for visitCount := 0; u.isCheckDue(); {
		if visitCount > maxSelectionVisitCount {
			u.index.timer.RunWithin(selectionPause)
			return
		}
		if u.selection == nil {
			u.selection, u.isSelectionStale = u.index.frontier.StartSelection(u.footprints), false
		}
		selection := u.selection
		if visitCount += selection.Advance(); !selection.IsDone() {
			continue
		}
		indexes := selection.Indexes
		if u.selection = nil; len(indexes) == 0 && !u.isSelectionStale {
			u.awaited = selection.Awaited
		}
		contentBytes := getContentBytes(u.index.split.pipeline.state)
		for _, index := range indexes {
			contentBytes += uint64(len(u.updates[index].Data))
		}
		if len(indexes) > 0 && contentBytes > service.MaxDocumentBytes {
			u.awaited = yjs.ClientSet{}
			return
		}
		for _, index := range indexes {
			u.releaseUpdate(u.updates[index], u.footprints[index])
		}
		for _, index := range slices.Backward(indexes) {
			u.updates, u.footprints = slices.Delete(u.updates, index, index+1), slices.Delete(u.footprints, index, index+1)
		}
	}
}

func (u *parkedUpdates) releaseUpdate(update *wire.ParkedUpdate, footprint *yjs.Footprint) {
	s := u.index.split
	// A backup may have both the parked update and, in a later page, its edit.
	if author := s.clients.findClient(update.ClientId); author.getNextClientSeq() == 1 {
		s.pipeline.acceptEdit(author, &wire.Edit{ClientSeq: 1, Subject: update.Subject, Data: update.Data}, footprint, nil)
	} else {
		s.pipeline.reserveBatch(editOverheadBytes)
	}
	s.pipeline.state.ParkedBytes -= uint64(update.SizeVT())
	change := s.pipeline.getParkingChange(&s.pipeline.getLastBatch().command)
	change.RemovedClientIds = append(change.RemovedClientIds, update.ClientId)
}

func (p *pipeline) addParkedUpdate(command *wire.DocumentCommand, update *wire.ParkedUpdate) {
	p.state.ParkedBytes += uint64(update.SizeVT())
	change := p.getParkingChange(command)
	change.Added = append(change.Added, update)
}

// getParkingChange follows a change of p.state.ParkedBytes.
func (p *pipeline) getParkingChange(command *wire.DocumentCommand) *wire.ParkingChange {
	if command.ParkingChange == nil {
		command.ParkingChange = &wire.ParkingChange{}
	}
	command.ParkingChange.ParkedBytes = p.state.ParkedBytes
	return command.ParkingChange
}

// applyParkingChange reads no value, because after a restart the values may be ahead of the entry.
func (s *Split) applyParkingChange(change *wire.ParkingChange) {
	for _, update := range change.Added {
		s.values.Set(parkedPrefix+update.ClientId, disk.Encode(update))
	}
	for _, clientID := range change.RemovedClientIds {
		s.values.Delete(parkedPrefix + clientID)
	}
	s.state.ParkedBytes = change.ParkedBytes
}
