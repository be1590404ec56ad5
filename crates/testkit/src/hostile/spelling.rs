//! The ways in which power levels may be written before room version 10.

use serde_json::{Value, json};

use super::acts::{NAMED_LEVELS, odd_value};
use super::dice::Dice;

const SECTIONS: [&str; 3] = ["users", "events", "notifications"];

/// Writes some levels as strings, and now and then puts in a value that is no level.
///
/// In the rooms of some seeds, all levels outside 0 to 50 become so huge that they differ only in
/// digits that a float would lose. They keep their order, so the room's users need not know.
pub fn respell_levels(content: &mut Value, seed: u64, dice: &mut Dice) {
    let Some(fields) = content.as_object_mut() else { return };
    for (name, value) in fields.iter_mut() {
        let levels = match value {
            Value::Object(section) if SECTIONS.contains(&&**name) => section.values_mut().collect(),
            _ => Vec::from_iter(NAMED_LEVELS.contains(&&**name).then_some(value)),
        };
        for value in levels {
            match value.as_i64() {
                Some(level @ (..0 | 51..)) if seed.is_multiple_of(4) => {
                    *value = json!(format!("{}{:040}", level.signum(), level.abs()));
                }
                Some(level) if dice.percent(40) => *value = spelt(level, dice),
                _ => {}
            }
        }
    }
    if dice.percent(8) {
        let name = dice.pick(&[&NAMED_LEVELS[..], &SECTIONS[1..]].concat());
        fields.insert(name.into(), if dice.percent(50) { Value::Null } else { odd_value(dice) });
    }
}

fn spelt(level: i64, dice: &mut Dice) -> Value {
    match dice.below(5) {
        0 if level == 0 => json!(false),
        1 => json!(format!(" {level:+05}\n")),
        2 if level >= 0 => json!(format!("0_{level}")),
        3 => json!(level.to_string().replace('5', "٥").replace('0', "０")),
        _ => json!(level.to_string()),
    }
}
