package history

import (
	"cmp"
	"errors"
	"slices"

	"github.com/bivane/fabric/internal/archive/object"
	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/wire"
)

var errMissingEntry = errors.New("the archive lacks an entry")

// archivedLog reads the log of one history, and verifies each segment once.
//
// A segment has every edit of its range, but not always every snapshot: replicas discard replaced snapshots and their parts, and
// may upload the range afterwards. So edits come from the chain, and snapshots and parts from any segment that has them.
type archivedLog struct {
	listing *Listing
	// segments is in the order of the first indexes.
	segments []*wire.ObjectName
	chain    chain
	contents map[*wire.ObjectName]segmentContent
}

type segmentContent struct {
	*wire.ArchiveObject
	commands []object.Command
}

// isInHistory reports whether name is of the history historyID, or of the start that it shares with one of ancestors.
func isInHistory(name *wire.ObjectName, historyID uint64, ancestors []*wire.Ancestor) bool {
	return name.HistoryId == historyID || slices.ContainsFunc(ancestors, func(ancestor *wire.Ancestor) bool {
		return ancestor.HistoryId == name.HistoryId && name.LastIndex <= ancestor.LastIndex
	})
}

func (l *Listing) openLog(historyID uint64, ancestors []*wire.Ancestor) *archivedLog {
	segments := selectNames(l.names, func(name *wire.ObjectName) bool {
		return name.Kind == wire.ObjectKind_OBJECT_KIND_SEGMENT && isInHistory(name, historyID, ancestors)
	})
	return &archivedLog{listing: l, segments: segments, chain: buildChain(segments), contents: map[*wire.ObjectName]segmentContent{}}
}

// readCommands returns the commands of segments in order, without the repeated ones.
func (g *archivedLog) readCommands(segments ...*wire.ObjectName) (commands []object.Command, err error) {
	missing := selectNames(segments, func(segment *wire.ObjectName) bool { return g.contents[segment].ArchiveObject == nil })
	objects, err := g.listing.readObjects(missing)
	if err != nil {
		return nil, err
	}
	for index, content := range objects {
		decoded, err := object.DecodeSegment(missing[index], content.Entries)
		if err != nil {
			return nil, g.listing.describeDamage(missing[index], err)
		}
		g.contents[missing[index]] = segmentContent{content, decoded}
	}
	for _, segment := range segments {
		commands = append(commands, g.contents[segment].commands...)
	}
	return sortCommands(commands), nil
}

func sortCommands(commands []object.Command) []object.Command {
	slices.SortFunc(commands, func(a, b object.Command) int { return cmp.Compare(a.Entry.Index, b.Entry.Index) })
	return slices.CompactFunc(commands, func(a, b object.Command) bool { return a.Entry.Index == b.Entry.Index })
}

// findLastSnapshot returns the last snapshot in candidates that isSelected accepts, or nil.
func (g *archivedLog) findLastSnapshot(candidates []*wire.ObjectName, isSelected func(object.Command) (bool, error)) (last *object.Command, err error) {
	candidates = selectNames(candidates, func(segment *wire.ObjectName) bool { return segment.SnapshotSeq > 0 })
	slices.SortStableFunc(candidates, func(a, b *wire.ObjectName) int { return cmp.Compare(b.LastIndex, a.LastIndex) })
	var lastIndex uint64
	for _, segment := range candidates {
		if segment.LastIndex <= lastIndex {
			break
		}
		commands, err := g.readCommands(segment)
		if err != nil {
			return nil, err
		}
		for _, command := range slices.Backward(commands) {
			if command.Snapshot == nil || command.Entry.Index <= lastIndex {
				continue
			}
			if isFound, err := isSelected(command); err != nil {
				return nil, err
			} else if isFound {
				last, lastIndex = &command, command.Entry.Index
			}
		}
	}
	return last, nil
}

// hasParts reads only the first part of snapshot, because replicas discard parts in order. readParts verifies the others.
func (g *archivedLog) hasParts(snapshot object.Command) (bool, error) {
	if len(snapshot.PartIndexes) == 0 {
		return true, nil
	}
	if g.chain.resolveRange(snapshot.PartIndexes[0], snapshot.Entry.Index) == nil {
		return false, nil
	}
	_, err := g.readParts(snapshot.PartIndexes, snapshot.PartBytes, 0, 1)
	if errors.Is(err, errMissingEntry) {
		return false, nil
	}
	return err == nil, err
}

// readParts returns the parts from start up to, and not including, end, of a large snapshot or edit. It verifies their sizes.
func (g *archivedLog) readParts(partIndexes []uint64, totalBytes uint64, start, end int) (parts []object.Command, err error) {
	partBytes := uint64(document.GetPartBytes(totalBytes, len(partIndexes)))
	commands, err := g.readCommands(g.chain.resolveRange(partIndexes[start], partIndexes[end-1])...)
	for offset := start; offset < end && err == nil; offset++ {
		index := partIndexes[offset]
		part := findCommand(commands, index)
		if part == nil {
			var others []object.Command
			others, err = g.readCommands(selectNames(g.segments, func(segment *wire.ObjectName) bool {
				return segment.FirstIndex <= index && index <= segment.LastIndex
			})...)
			part = findCommand(others, index)
		}
		if part == nil || uint64(len(part.SnapshotPart)) != min(partBytes, totalBytes-uint64(offset)*partBytes) {
			return nil, cmp.Or(err, errMissingEntry)
		}
		parts = append(parts, *part)
	}
	return parts, err
}

func findCommand(commands []object.Command, index uint64) *object.Command {
	offset, isFound := slices.BinarySearchFunc(commands, index, func(command object.Command, index uint64) int { return cmp.Compare(command.Entry.Index, index) })
	if !isFound {
		return nil
	}
	return &commands[offset]
}
