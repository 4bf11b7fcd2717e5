package conn

import (
	"net"
	"time"
)

// LostHostTimeout ends a connection whose peer acknowledges nothing. A statement has no timeout of its own, because it
// may wait for a standby or build an index, and the kernel would otherwise retransmit for 15 minutes.
const LostHostTimeout = 10 * time.Second

// serverDialer has no Timeout, because pgconn applies connect_timeout to the context.
var serverDialer = net.Dialer{
	Control:         setUserTimeout,
	KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: LostHostTimeout / 2, Interval: LostHostTimeout / 10, Count: 5},
}
