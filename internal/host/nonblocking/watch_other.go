//go:build !linux

package nonblocking

// WatchInput calls onInput, which must not block, whenever input may have arrived.
func (c *Conn) WatchInput(onInput func(mayHaveEnded bool)) (stop func(), err error) {
	go func() {
		// It returns when the connection closes.
		_ = c.raw.Read(func(uintptr) bool {
			onInput(true)
			return false
		})
	}()
	return func() {}, nil
}
