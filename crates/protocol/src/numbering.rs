//! How banks make a member number from a serial number. Only a [`Cover`](crate::Cover) cares: any
//! number can be an account, whatever its last digits.

/// A shorter serial number is taken to have no check digits.
const LEAST_CHECKED_SERIAL: u64 = 1_000;

#[derive(Clone, Copy)]
pub(crate) enum Numbering {
    /// The serial number itself.
    Plain,
    /// One more digit, by the Luhn formula of ISO/IEC 7812.
    Luhn,
    /// Two more digits, by MOD 97-10 of ISO/IEC 7064.
    Mod97,
}

impl Numbering {
    pub const ALL: [Self; 3] = [Self::Plain, Self::Luhn, Self::Mod97];

    /// Each numbering that could have made this member number, plain first, with the serial number.
    pub fn readings(member: u64) -> impl Iterator<Item = (Self, u64)> {
        let all = Self::ALL.into_iter().map(move |it| (it, member / it.scale()));
        all.filter(move |&(numbering, serial)| numbering.member(serial) == Some(member))
    }

    /// The member number that it makes of a serial number, if it makes one.
    pub fn member(self, serial: u64) -> Option<u64> {
        let shifted = serial.checked_mul(self.scale())?;
        shifted.checked_add(match self {
            Self::Plain => 0,
            _ if serial < LEAST_CHECKED_SERIAL => return None,
            Self::Luhn => luhn_digit(serial),
            Self::Mod97 => 98 - shifted % 97,
        })
    }

    fn scale(self) -> u64 {
        match self {
            Self::Plain => 1,
            Self::Luhn => 10,
            Self::Mod97 => 100,
        }
    }
}

fn luhn_digit(mut serial: u64) -> u64 {
    let mut sum = 0;
    while serial > 0 {
        let doubled = serial % 10 * 2;
        sum += doubled / 10 + doubled % 10 + serial / 10 % 10;
        serial /= 100;
    }
    (10 - sum % 10) % 10
}
