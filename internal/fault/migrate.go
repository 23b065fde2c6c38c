package fault

import (
	"context"
	"errors"
)

func (e *execution) migrate(context.Context) (string, error) {
	return "", errors.New("this version cannot migrate accounts")
}
