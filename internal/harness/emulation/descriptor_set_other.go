//go:build !linux

package emulation

import (
	"slices"

	"golang.org/x/sys/unix"
)

// descriptorSet finds readable descriptors without waiting. It is not safe for concurrent use.
type descriptorSet struct{ entries []unix.PollFd }

func newDescriptorSet() (*descriptorSet, error) { return &descriptorSet{}, nil }

func (s *descriptorSet) addDescriptor(descriptor int) error {
	s.entries = append(s.entries, unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN})
	return nil
}

func (s *descriptorSet) removeDescriptor(descriptor int) {
	s.entries = slices.DeleteFunc(s.entries, func(entry unix.PollFd) bool { return int(entry.Fd) == descriptor })
}

// visitReadable calls visit for readable descriptors, and reports whether there may be more.
func (s *descriptorSet) visitReadable(visit func(descriptor int)) (hasMore bool) {
	if count, _ := unix.Poll(s.entries, 0); count > 0 {
		for _, entry := range s.entries {
			if entry.Revents != 0 {
				visit(int(entry.Fd))
			}
		}
	}
	return false
}
