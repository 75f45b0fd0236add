package client

import ()
