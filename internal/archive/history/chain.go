package history

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/format/wire"
)

// chain is the fewest segments that cover what the archive has of one log. Both ends of their ranges ascend. Neighbours
// may overlap, because two owners have uploaded the same entries, or leave a gap.
type chain []*wire.ObjectName

func (l *Listing) buildChain(historyID uint64, ancestors []*wire.Ancestor) (selected chain) {
	segments := l.selectNames(func(name *wire.ObjectName) bool {
		isInherited := slices.ContainsFunc(ancestors, func(ancestor *wire.Ancestor) bool {
			return ancestor.HistoryId == name.HistoryId && name.LastIndex <= ancestor.LastIndex
		})
		return name.Kind == wire.ObjectKind_OBJECT_KIND_SEGMENT && (name.HistoryId == historyID || isInherited)
	})
	slices.SortStableFunc(segments, func(a, b *wire.ObjectName) int {
		return cmp.Or(cmp.Compare(a.FirstIndex, b.FirstIndex), cmp.Compare(b.LastIndex, a.LastIndex))
	})
	for _, segment := range segments {
		switch count := len(selected); {
		case segment.LastIndex <= selected.getLastIndex():
		case count > 1 && segment.FirstIndex <= selected[count-2].LastIndex+1:
			selected[count-1] = segment
		default:
			selected = append(selected, segment)
		}
	}
	return selected
}

func (c chain) getLastIndex() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].LastIndex
}

// findRun returns the segments from the one with the log index firstIndex up to the next gap.
func (c chain) findRun(firstIndex uint64) chain {
	start, _ := slices.BinarySearchFunc(c, firstIndex, func(segment *wire.ObjectName, index uint64) int { return cmp.Compare(segment.LastIndex, index) })
	if start == len(c) || c[start].FirstIndex > firstIndex {
		return nil
	}
	end := start + 1
	for end < len(c) && c[end].FirstIndex <= c[end-1].LastIndex+1 {
		end++
	}
	return c[start:end]
}

// findEdit returns the index of the first segment that may have the edit seq, or -1.
func (c chain) findEdit(seq uint64) int {
	return slices.IndexFunc(c, func(segment *wire.ObjectName) bool { return segment.PreviousSeq < seq && seq <= segment.LastSeq })
}

// loggedCommand is a decoded log entry.
type loggedCommand struct {
	*wire.DocumentCommand
	index uint64
}

// segmentCache reads each segment of one request once.
type segmentCache struct {
	listing  *Listing
	commands map[*wire.ObjectName][]loggedCommand
}

// readCommands returns the commands of segments in order, without the repeated ones.
func (c *segmentCache) readCommands(segments ...*wire.ObjectName) (commands []loggedCommand, err error) {
	missing := slices.DeleteFunc(slices.Clone(segments), func(segment *wire.ObjectName) bool { return c.commands[segment] != nil })
	objects, err := c.listing.readObjects(missing)
	if err != nil {
		return nil, err
	}
	for index, content := range objects {
		decoded := make([]loggedCommand, len(content.Entries))
		for offset, entry := range content.Entries {
			decoded[offset] = loggedCommand{&wire.DocumentCommand{}, entry.Index}
			if err := decoded[offset].UnmarshalVT(entry.Data); err != nil {
				return nil, fmt.Errorf("log entry %d is malformed: %w", entry.Index, err)
			}
		}
		c.commands[missing[index]] = decoded
	}
	for _, segment := range segments {
		for _, command := range c.commands[segment] {
			if len(commands) == 0 || command.index > commands[len(commands)-1].index {
				commands = append(commands, command)
			}
		}
	}
	return commands, nil
}
