//go:build !linux

package splice

import "errors"

func spliceToBuffer(int, []byte, *int64) (int, error) { return 0, errors.ErrUnsupported }
