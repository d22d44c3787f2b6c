import sys

from fairvolt.cli import main

sys.exit(main())
