package object

import (
	"errors"
	"fmt"
	"slices"

	"github.com/bivane/fabric/internal/document"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/host"
)

// Command is a decoded log entry.
type Command struct {
	*wire.DocumentCommand
	Entry *wire.Entry
}

func decodeCommands(entries []*wire.Entry) ([]Command, error) {
	commands := make([]Command, len(entries))
	for index, entry := range entries {
		commands[index] = Command{&wire.DocumentCommand{}, entry}
		if err := commands[index].UnmarshalVT(entry.Data); err != nil {
			return nil, fmt.Errorf("log entry %d is malformed: %w", entry.Index, err)
		}
	}
	return commands, nil
}

// DescribeSegment returns name with the seqs and times of entries, unless there are none.
func DescribeSegment(name *wire.ObjectName, entries []*wire.Entry) (*wire.ObjectName, error) {
	commands, err := decodeCommands(entries)
	return describeCommands(name, commands), err
}

func describeCommands(name *wire.ObjectName, commands []Command) *wire.ObjectName {
	name = name.CloneVT()
	if len(commands) > 0 {
		name.PreviousSeq, name.TimeMs, name.SnapshotSeq, name.EditTimeMs = commands[0].PreviousSeq, 0, 0, 0
	}
	for _, command := range commands {
		name.LastSeq, name.TimeMs = command.GetLastSeq(), max(name.TimeMs, command.GetTime())
		name.SnapshotSeq = max(name.SnapshotSeq, command.Snapshot.GetSeq())
		if count := len(command.Edits); count > 0 {
			name.EditTimeMs = command.Edits[count-1].TimeMs
		}
	}
	return name
}

// GetLastSeq returns the document's seq after the command.
func (c Command) GetLastSeq() uint64 { return c.PreviousSeq + uint64(len(c.Edits)) }

// GetTime returns the Unix time of the command in milliseconds, or 0 if it has none.
func (c Command) GetTime() int64 { return document.GetCommandTime(c.DocumentCommand) }

// DecodeSegment returns the commands of a segment, if they match name and are well-formed. A reader can then rely on both.
func DecodeSegment(name *wire.ObjectName, entries []*wire.Entry) ([]Command, error) {
	commands, err := decodeCommands(entries)
	if err != nil {
		return nil, err
	}
	if FormatName(describeCommands(name, commands)) != FormatName(name) || len(commands) == 0 && name.PreviousSeq != name.LastSeq {
		return nil, errors.New("its content does not have the seqs and times of its name")
	}
	nextIndex, seq := name.FirstIndex, name.PreviousSeq
	for _, command := range commands {
		if index := command.Entry.Index; index < nextIndex || index > name.LastIndex || !command.continuesSeq(seq) || !command.hasValidParts() {
			return nil, fmt.Errorf("log entry %d is out of order or inconsistent", index)
		}
		nextIndex, seq = command.Entry.Index+1, command.GetLastSeq()
	}
	return commands, nil
}

// continuesSeq allows the step from 0 to the seq of a restored snapshot.
func (c Command) continuesSeq(seq uint64) bool {
	for offset, edit := range c.Edits {
		if edit.Seq != c.PreviousSeq+uint64(offset)+1 || edit.Seq == 0 {
			return false
		}
	}
	if c.Snapshot != nil && (c.Snapshot.Seq == 0 || c.Snapshot.Seq > c.PreviousSeq) {
		return false
	}
	return c.PreviousSeq == seq || seq == 0 && c.Restore != nil && c.Snapshot.GetSeq() == c.PreviousSeq
}

func (c Command) hasValidParts() bool {
	if large := c.LargeEdit; large != nil && (len(c.Edits) != 1 || large.Seq != c.Edits[0].Seq || !c.isValidPartList(large.PartIndexes, large.SizeBytes)) {
		return false
	}
	return len(c.PartIndexes) == 0 || c.Snapshot != nil && c.isValidPartList(c.PartIndexes, c.PartBytes)
}

func (c Command) isValidPartList(partIndexes []uint64, totalBytes uint64) bool {
	count := uint64(len(partIndexes))
	if totalBytes == 0 || totalBytes > count*host.MaxFrameBytes || !slices.IsSorted(partIndexes) || partIndexes[count-1] >= c.Entry.Index {
		return false
	}
	return (totalBytes-1)/uint64(document.GetPartBytes(totalBytes, len(partIndexes)))+1 == count
}
