//go:build !linux

package launcher

import "syscall"

// BuildProcessAttributes keeps the node in the launcher's process group, so both get a terminal's signals.
func BuildProcessAttributes() *syscall.SysProcAttr { return nil }
