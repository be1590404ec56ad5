//! Settings, as a file and as overrides.

#![no_main]

use roomstate_server::Settings;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let overrides = text.lines().filter_map(|line| line.split_once('='));
    let overrides = overrides.map(|(key, value)| (key.into(), value.into()));
    for settings in [toml::from_str(text).ok(), Settings::load(None, [], overrides).ok()] {
        let _ = settings.map(|settings: Settings| settings.check());
    }
});
