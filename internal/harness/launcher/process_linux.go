package launcher

import "syscall"

// BuildProcessAttributes sends Ctrl-C only to the launcher, and kills the node when the launcher ends.
func BuildProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
