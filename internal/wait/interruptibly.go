package wait

import "context"

// Interruptibly leaves work behind if ctx ends. It is for what takes no context, such as a read of standard input, a signer or a prover.
func Interruptibly[T any](ctx context.Context, work func() (T, error)) (none T, _ error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = work()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}
