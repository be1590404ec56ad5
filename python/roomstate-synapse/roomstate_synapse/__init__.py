# SPDX-License-Identifier: AGPL-3.0-or-later
"""roomstate as a Synapse module. `docs/operators/synapse-module.md` is the operator's guide."""

import logging
from pathlib import Path

from synapse.module_api.errors import ConfigError

from .config import Config
from .internals import why_unknown
from .metrics import Metrics

logger = logging.getLogger(__name__)


class Roomstate:
    """The class that `homeserver.yaml` names."""

    parse_config = staticmethod(Config.parse)

    def __init__(self, config: Config, api):
        self.metrics = Metrics(api.server_name)
        obstacle = why_unknown(api, config.also_on_synapse)
        if obstacle and config.refuses_unverified:
            raise ConfigError(
                f"roomstate cannot verify joins, which `unverifiable: refuse` demands: {obstacle}"
            )
        if obstacle:
            logger.error("roomstate has installed nothing, and Synapse runs as usual: %s", obstacle)
            return
        # These import Synapse's private modules, which an unknown Synapse may lack.
        from .evictions import Evictions
        from .joins import Joins
        from .mirrors import Mirrors
        from .resolving import Resolver

        beside_media = Path(api._hs.config.media.media_store_path).parent / "roomstate"
        directory = Path(config.directory or beside_media)
        self.mirrors = Mirrors(api, config.memory_bytes, self.metrics)
        Evictions(api._hs, self.mirrors).install()
        Resolver(api, config, self.mirrors, self.metrics, directory / "reproducers").install()
        # Only the main process joins rooms on other servers.
        if config.witnesses and api.worker_app is None:
            Joins(api, config, self.metrics, directory / "joins").install()
        self.metrics.installed.set(1)
        logger.info("roomstate is installed in mode %r", "on" if config.is_on else "shadow")
