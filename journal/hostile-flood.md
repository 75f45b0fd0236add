# The hostile flood
