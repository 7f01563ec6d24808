package admission

import (
	"fmt"
	"os"
	"time"
)

var xFull, xOpen, xTurn, xHasty time.Duration = 50, 150, 5, 0
var fullMachine = 0.93

func init() {
	fmt.Sscanf(os.Getenv("A1V"), "%d,%d,%d,%d,%f", &xFull, &xOpen, &xTurn, &xHasty, &fullMachine)
	xFull, xOpen, xTurn = xFull*time.Millisecond, xOpen*time.Millisecond, xTurn*time.Millisecond
}
